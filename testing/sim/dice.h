// The draws that the simulator makes from its seed.
#pragma once

#include <algorithm>
#include <bit>
#include <initializer_list>
#include <iterator>

#include "base/random.h"
#include "verbs/env.h"

namespace tessera::sim {

class Dice : public Random {
 public:
  using Random::Random;

  bool one_in(uint64_t odds) { return odds != 0 && below(odds) == 0; }
  bool percent(uint64_t chance) { return below(100) < chance; }
  uint32_t between(uint32_t least, uint32_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  // Each doubling of the range is about as likely as the next, so that every time scale gets its share.
  Duration any_scale(Duration least, Duration most) {
    const Duration low = least * (int64_t{1} << below(std::bit_width(static_cast<uint64_t>(most / least))));
    return between(low, std::min(2 * low, most));
  }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  template <class Range>
  auto& among(Range& range) {
    return *std::next(range.begin(), static_cast<ptrdiff_t>(below(range.size())));
  }

  // An index, as likely as its weight. Some weight must be above zero.
  template <class Range>
  size_t weighted(const Range& weights) {
    uint64_t total = 0;
    for (const uint64_t weight : weights) total += weight;
    uint64_t left = below(total);
    size_t index = 0;
    while (left >= weights[index]) left -= weights[index++];
    return index;
  }
};

}  // namespace tessera::sim
