#include "bench/histogram.h"

#include <numeric>

#include "base/bytes.h"

namespace tessera::bench {

void Histogram::add(const Histogram& other) {
  for (size_t i = 0; i < kBuckets; ++i) {
    if (other.counts_[i] != 0) __atomic_fetch_add(&counts_[i], other.counts_[i], __ATOMIC_RELAXED);
  }
  __atomic_fetch_max(&longest_, other.longest_, __ATOMIC_RELAXED);
}

Latency Histogram::summary() const {
  const uint64_t count = std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
  return {.count = count,
          .p50_us = percentile_us(divide_up(count, 2)),
          .p99_us = percentile_us(divide_up(count * 99, 100)),
          .p999_us = percentile_us(divide_up(count * 999, 1000)),
          .max_us = static_cast<double>(longest_) / kMicrosecond};
}

double Histogram::percentile_us(uint64_t rank) const {
  Nanos edge = longest_;
  uint64_t below = 0;
  for (size_t i = 0; i + 1 < kBuckets; ++i) {
    below += counts_[i];
    if (below < rank) continue;
    const size_t shift = std::max(i / kSteps, size_t{1}) - 1;
    edge = std::min(edge, static_cast<Nanos>((i + 1 - (shift * kSteps)) << (shift + kUnitBits)));
    break;
  }
  return static_cast<double>(edge) / kMicrosecond;
}

}  // namespace tessera::bench
