// Debian's ISA-L and xxHash use wide vectors, and return with their upper halves in use. An Intel processor
// then stalls whenever the code that follows changes between narrow and wide instructions, as it does around
// each memcpy. See journal/batches.md.
#pragma once

namespace tessera {

// Keep one around each call of those libraries' vector routines. It clears the upper halves as it ends.
class WideVectors {
 public:
  WideVectors() = default;
  WideVectors(const WideVectors&) = delete;
  ~WideVectors();
};

}  // namespace tessera
