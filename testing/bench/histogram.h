// Latencies in log-linear buckets, each at most 1.6% wide. All zero bytes is an empty histogram.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "bench/system.h"

namespace tessera::bench {

struct Latency {
  uint64_t count = 0;
  double p50_us = 0, p99_us = 0, p999_us = 0, max_us = 0;
};

class Histogram {
 public:
  void record(Nanos latency) {
    const uint64_t units = static_cast<uint64_t>(latency) >> kUnitBits;
    const size_t shift = static_cast<size_t>(std::bit_width(units | kSteps)) - kStepBits - 1;
    ++counts_[std::min((shift * kSteps) + (units >> shift), kBuckets - 1)];
    longest_ = std::max(longest_, latency);
  }

  // Other processes may be adding to this histogram too.
  void add(const Histogram& other);

  // A percentile is the upper edge of its bucket, so it never flatters.
  Latency summary() const;

 private:
  static constexpr size_t kUnitBits = 7;
  static constexpr size_t kStepBits = 6;
  static constexpr size_t kSteps = size_t{1} << kStepBits;
  static constexpr size_t kBuckets = 25 * kSteps;  // Up to 137 s.

  double percentile_us(uint64_t rank) const;

  Nanos longest_ = 0;
  std::array<uint64_t, kBuckets> counts_{};
};

}  // namespace tessera::bench
