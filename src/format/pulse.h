// What a keeper tells the other keepers, a few times a second, through every server's directory.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "format/archive.h"

namespace tessera {

// How well a keeper could do its work. The shards go to the keepers at the highest level that any has.
enum class Fitness : uint32_t {
  kUnfit,  // It is cut off from servers that other keepers reach, is short of descriptors, or has a stuck
           // thread.
  kWithoutEtcd,  // It can go on folding, but cannot commit a view.
  kReserve,  // It has only just started beside an older keeper, or its link is much slower than another's.
  kFit,
};

struct Pulse {
  uint64_t keeper = 0;     // Drawn for each run of a keeper. An unused seat is all zeros.
  int64_t sent_at_ms = 0;  // In the cluster's time. It rises with every pulse.
  Fitness fitness = Fitness::kUnfit;
  uint32_t age_ms = 0;       // For how long it has known its cluster. It stops at the largest value.
  uint32_t most_shards = 0;  // That its descriptors allow.
  uint16_t lag_ms = 0;       // The greater of Prober::lag() and EtcdWatch::lag().
  uint16_t suspect_count = 0;
  // A Bloom filter of the addresses that do not answer it. Beside ten, one other in 800 passes for one of
  // them.
  std::array<uint8_t, 24> suspects{};
  uint64_t check = 0;  // A hash of the other fields, because a READ may tear.

  // The last byte of a keeper's name is twice the highest level that it reads.
  static uint64_t name_from(uint64_t random) { return (random << 8) | (uint64_t{2} * kLatestLevel); }
  uint32_t level() const { return keeper % 256 / 2; }
  uint64_t true_check() const { return XXH3_64bits(this, offsetof(Pulse, check)); }
  bool intact() const { return keeper != 0 && check == true_check(); }
  void add_suspect(const std::string& address) {
    ++suspect_count;
    for (const size_t bit : bits_of(address)) suspects[bit / 8] |= 1 << (bit % 8);
  }
  bool hears(const std::string& address) const {
    return std::ranges::any_of(bits_of(address),
                               [&](size_t bit) { return (suspects[bit / 8] >> (bit % 8) & 1) == 0; });
  }

 private:
  static std::array<size_t, 4> bits_of(const std::string& address) {
    std::array<size_t, 4> bits{};
    for (size_t i = 0; i < bits.size(); ++i)
      bits[i] = XXH3_64bits_withSeed(address.data(), address.size(), i) % (8 * sizeof suspects);
    return bits;
  }
};
static_assert(sizeof(Pulse) == 64);

// Each keeper writes its pulse to a seat of its own. A keeper that finds no free seat waits as a spare.
constexpr uint32_t pulse_seats(uint32_t shards) { return std::min(4 + (2 * shards), 128U); }

}  // namespace tessera
