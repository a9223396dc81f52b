// What a keeper tells the other keepers, a few times a second, through every server's directory.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

namespace tessera {

// How well a keeper could do its work. The shards go to the keepers at the highest level that any has.
enum class Fitness : uint32_t {
  kUnfit,  // It is cut off from servers that other keepers reach, is short of descriptors, or has a stuck
           // thread.
  kWithoutEtcd,  // It can go on folding, but cannot commit a view.
  kNew,          // It has only just started, beside a keeper that has been at work for longer.
  kFit,
};

struct Pulse {
  uint64_t keeper = 0;     // Random, for each run of a keeper. An unused seat is all zeros.
  int64_t sent_at_ms = 0;  // In the cluster's time. It rises with every pulse.
  Fitness fitness = Fitness::kUnfit;
  uint32_t age_ms = 0;       // For how long it has known its cluster. It stops at the largest value.
  uint32_t most_shards = 0;  // That its descriptors allow.
  std::array<uint32_t, 7> suspects{};  // Hashes of the addresses that do not answer it. The rest are 0.
  uint64_t check = 0;                  // A hash of the other fields, because a READ may tear.

  static uint32_t hash_of(const std::string& address) { return XXH32(address.data(), address.size(), 0) | 1; }
  uint64_t true_check() const { return XXH3_64bits(this, offsetof(Pulse, check)); }
  bool intact() const { return keeper != 0 && check == true_check(); }
  bool is_suspect(const std::string& address) const {
    return std::ranges::count(suspects, hash_of(address)) != 0;
  }
  size_t count_suspects() const { return suspects.size() - std::ranges::count(suspects, 0U); }
  // A full list may have left some out.
  bool hears(const std::string& address) const { return suspects.back() == 0 && !is_suspect(address); }
};
static_assert(sizeof(Pulse) == 64);

// Each keeper writes its pulse to a seat of its own. A keeper that finds no free seat waits as a spare.
constexpr uint32_t pulse_seats(uint32_t shards) { return std::min(4 + (2 * shards), 128U); }

}  // namespace tessera
