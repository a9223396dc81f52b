#include "base/wide_vectors.h"

namespace tessera {

// Never inlined, so that the caller has nothing of its own in those registers.
[[gnu::noinline]] WideVectors::~WideVectors() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace tessera
