// Values for the format tests, drawn from a seed.
#pragma once

#include <gtest/gtest.h>

#include "base/random.h"
#include "format/view.h"

namespace tessera {

inline std::string random_bytes(Random& random, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.next());
  return bytes;
}

// As likely to be short as to use all its bits, and often the largest there is.
inline uint64_t random_bits(Random& random, int bits) {
  if (random.below(8) == 0) return low_bits(~uint64_t{0}, bits);
  return low_bits(random.next(), 1 + static_cast<int>(random.below(bits)));
}

inline Spec spec_of_groups(const std::vector<uint32_t>& sizes, const Geometry& geometry) {
  Spec spec{.geometry = geometry};
  for (uint32_t group = 0; group < sizes.size(); ++group) {
    for (uint32_t i = 0; i < sizes[group]; ++i) {
      spec.servers.push_back(
          {.address = "memory-" + std::to_string(spec.servers.size()) + ".example.com:7100",
           .rack = "rack-" + std::to_string(i),
           .group = group});
    }
  }
  return spec;
}

}  // namespace tessera
