#include "base/check.h"

#include <cstdio>
#include <cstdlib>

#include <cstring>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>
namespace tessera {
long x_env(const char* name, long usual) { const char* v = getenv(name); return v ? atol(v) : usual; }
unsigned long* x_probe(const char* name) {
  static unsigned long none;
  static char* const all = [] { const char* f = getenv("X_PROBES"); return f ? (char*)mmap(0, 1 << 21, 3, MAP_SHARED, open(f, O_RDWR), 0) : nullptr; }();
  if (!all) return &none;
  unsigned long h = 0;
  for (const char* c = name; *c; ++c) h = h * 131 + *c;
  for (unsigned long i = h % 256;; i = (i + 1) % 256) {
    auto* key = (unsigned long*)(all + i * 64);
    const unsigned long was = __sync_val_compare_and_swap(key, 0, h);
    if (was == 0) strncpy(all + i * 64 + 8, name, 55);
    if (was == 0 || was == h) return (unsigned long*)(all + 16384) + (getpid() % 512) * 256 + i;
  }
}

void die(const char* file, int line, const char* condition, const char* why) {
  std::fprintf(stderr, "tessera: bug at %s:%d: %s (%s)\n", file, line, why, condition);
#ifdef TESSERA_SIMULATION
  if (hooks.on_die != nullptr) hooks.on_die();
#endif
  std::abort();
}

}  // namespace tessera
