// Draws ranks 0..n-1, rank r with a chance proportional to (r+1)^-exponent: exactly, in constant time, and
// from a table of a few kilobytes however large n is.
//
// Ranks are grouped into bands about 3% wide. A draw picks a band as if all its ranks were as likely as its
// first, picks a rank in it, and rejects the excess. Most draws pass without computing a power.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/random.h"

namespace tessera::bench {

class Dice : public Random {
 public:
  using Random::Random;

  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // In [0, 1).
};

class Zipf {
 public:
  Zipf(uint32_t n, double exponent);

  uint32_t draw(Dice& dice) const {
    while (true) {
      const uint64_t pick = dice.next();
      const Column& column = columns_[scale(pick, columns_.size())];
      const Band& band = column.bands[static_cast<uint32_t>(pick) >= column.split ? 1 : 0];
      const uint64_t bits = dice.next();
      const uint32_t rank = band.first + scale(bits, band.width);
      const auto height = static_cast<uint32_t>(bits);
      if (height <= band.least_odds || height <= odds(band.first, rank)) return rank;
    }
  }

 private:
  // Chances are in units of 2^-32.
  struct Band {
    uint32_t first;
    uint32_t width;
    uint32_t least_odds;
  };
  // Walker's alias method: equally likely columns, each shared by two bands. One cache line and no branch,
  // which matters to a client that wakes with cold caches.
  struct alignas(32) Column {
    uint32_t split;
    std::array<Band, 2> bands;
  };

  static uint32_t scale(uint64_t bits, uint64_t bound) {
    return static_cast<uint32_t>(((bits >> 32) * bound) >> 32);
  }
  // The chance of `rank` over that of `first`.
  uint32_t odds(uint32_t first, uint32_t rank) const;

  double exponent_;
  std::vector<Column> columns_;
};

}  // namespace tessera::bench
