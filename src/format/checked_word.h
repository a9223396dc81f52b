// Words that carry their own check, for where no other copy can be relied on to repair a flipped bit.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace tessera {

constexpr int kWordCheckBits = 16;

// Puts the check in the highest bits. Zero stays zero, and any two such words are four bits apart.
Word with_word_check(Word word);
inline bool passes_word_check(Word word) { return with_word_check(word) == word; }

// The word, or the one a single bit away, of which `is_intact` holds.
std::optional<Word> nearest_intact(Word word, auto is_intact) {
  if (is_intact(word)) return word;
  for (uint64_t bit = 1; bit != 0; bit <<= 1) {
    for (const Word flip : {Word{bit, 0}, Word{0, bit}}) {
      if (is_intact(word ^ flip)) return word ^ flip;
    }
  }
  return std::nullopt;
}

// A checked word without its flipped bit, if it has just one.
template <class T>
T corrected(T value) {
  const auto word = std::bit_cast<Word>(value);
  return std::bit_cast<T>(nearest_intact(word, passes_word_check).value_or(word));
}

}  // namespace tessera
