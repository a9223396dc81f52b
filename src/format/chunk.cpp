#include "format/chunk.h"

#include <isa-l/crc.h>

namespace tessera {

// A CRC, because zero must pass, and because it keeps any two entries four bits apart.
ChunkEntry ChunkEntry::sealed(uint64_t low, uint64_t high) {
  Word word{low, low_bits(high, kConnectionBits)};
  const uint64_t check =
      crc16_t10dif(0, reinterpret_cast<const unsigned char*>(&word), kWordBytes - sizeof(uint16_t));
  word.high |= check << kConnectionBits;
  return ChunkEntry(word);
}

std::optional<ChunkEntry> ChunkEntry::corrected() const {
  if (intact()) return *this;
  for (uint64_t bit = 1; bit != 0; bit <<= 1) {
    for (const Word flip : {Word{bit, 0}, Word{0, bit}}) {
      if (const ChunkEntry near(word_ ^ flip); near.intact()) return near;
    }
  }
  return std::nullopt;
}

}  // namespace tessera
