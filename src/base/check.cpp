#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace tessera {

void die(const char* file, int line, const char* condition, const char* why) {
  std::fprintf(stderr, "tessera: bug at %s:%d: %s (%s)\n", file, line, why, condition);
#ifdef TESSERA_SIMULATION
  if (hooks.on_die != nullptr) hooks.on_die();
#endif
  std::abort();
}

}  // namespace tessera
