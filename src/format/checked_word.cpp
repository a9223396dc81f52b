#include "format/checked_word.h"

#include <isa-l/crc.h>

#include "base/wide_vectors.h"

namespace tessera {

Word with_word_check(Word word) {
  const WideVectors wide;
  const uint64_t check =
      crc16_t10dif(0, reinterpret_cast<const unsigned char*>(&word), kWordBytes - (kWordCheckBits / 8));
  return {word.low, low_bits(word.high, 64 - kWordCheckBits) | (check << (64 - kWordCheckBits))};
}

}  // namespace tessera
