#include "format/hash.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects the calls below to the widest vectors that the processor has.
#endif

#include "base/wide_vectors.h"

namespace tessera {

uint64_t checksum(Bytes bytes) {
  const WideVectors wide;
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace tessera
