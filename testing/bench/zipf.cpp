#include "bench/zipf.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tessera::bench {

Zipf::Zipf(uint32_t n, double exponent) : exponent_(exponent) {
  std::vector<double> weights;
  for (uint32_t first = 0; first < n;) {
    const uint32_t width = std::clamp(first / 32, 1U, n - first);
    const Band band{first, width, odds(first, first + width - 1)};
    columns_.push_back({0, {band, band}});
    weights.push_back(width * std::pow(first + 1.0, -exponent));
    first += width;
  }

  // Each band that is lighter than the mean fills up its column from a heavier one.
  const double mean = std::reduce(weights.begin(), weights.end()) / static_cast<double>(weights.size());
  std::vector<size_t> light;
  std::vector<size_t> heavy;
  const auto sort = [&](size_t i) { (weights[i] < mean ? light : heavy).push_back(i); };
  for (size_t i = 0; i < weights.size(); ++i) sort(i);
  while (!light.empty() && !heavy.empty()) {
    const size_t taker = light.back();
    const size_t giver = heavy.back();
    light.pop_back();
    heavy.pop_back();
    columns_[taker].split = static_cast<uint32_t>(weights[taker] / mean * UINT32_MAX);
    columns_[taker].bands[1] = columns_[giver].bands[0];
    weights[giver] -= mean - weights[taker];
    sort(giver);
  }
}

uint32_t Zipf::odds(uint32_t first, uint32_t rank) const {
  return static_cast<uint32_t>(std::pow((first + 1.0) / (rank + 1.0), exponent_) * UINT32_MAX);
}

}  // namespace tessera::bench
