// The one-byte check of slots and record headers, which have no room for the two bytes of checked_word.h.
//
// A word is read as a polynomial over GF(2), and its lowest byte is chosen so that x^8 + x^4 + x^3 + x^2 + 1
// divides it. That is a CRC-8. The divisor is primitive, so the check fails for any two flipped bits, and for
// any change within one byte.
#pragma once

#include <array>
#include <vector>

#include "base/bytes.h"

namespace tessera {

namespace byte_check {

constexpr uint32_t kDivisor = 0x11d;

// The remainder of each byte times x^8.
constexpr std::array<uint8_t, 256> kShifted = [] {
  std::array<uint8_t, 256> table{};
  for (uint32_t byte = 0; byte < table.size(); ++byte) {
    uint32_t rest = byte;
    for (int bit = 0; bit < 8; ++bit) rest = (rest << 1) ^ ((rest >> 7) * kDivisor);
    table[byte] = static_cast<uint8_t>(rest);
  }
  return table;
}();

// A lookup checks up to 16 slots with cold caches, so this folds the word with shifts and reads the table
// only once. It uses x^100 = x^4 + 1, x^50 = x^2 + 1, x^25 = x + 1 and x^16 = x^6 + x^3 + x^2.
constexpr uint8_t remainder(Word word) {
  const uint64_t middle = low_bits((word.low >> 50) | (word.high << 14), 50);
  const uint64_t top = word.high >> 36;
  uint64_t rest = low_bits(word.low, 50) ^ middle ^ (middle << 2) ^ top ^ (top << 4);
  uint64_t over = rest >> 25;
  rest = low_bits(rest, 25) ^ over ^ (over << 1);  // 28 bits.
  over = rest >> 25;
  rest = low_bits(rest, 25) ^ over ^ (over << 1);
  over = rest >> 16;
  rest = low_bits(rest, 16) ^ (over << 6) ^ (over << 3) ^ (over << 2);
  return static_cast<uint8_t>(rest ^ kShifted[rest >> 8]);
}

}  // namespace byte_check

// Sets the lowest byte. Zero stays zero.
constexpr Word with_byte_check(Word word) {
  word.low ^= byte_check::remainder(word);
  return word;
}
constexpr bool passes_byte_check(Word word) { return byte_check::remainder(word) == 0; }

// The words that pass the check, and differ from a damaged one within one byte or in two bits.
std::vector<Word> byte_check_neighbours(Word damaged);

}  // namespace tessera
