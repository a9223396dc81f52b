// What an operator has agreed to give up of one shard. It is just what `tessera accept-loss` listed.
#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"

namespace tessera {

// A loss's number has the cluster's Unix milliseconds above a count.
constexpr int kLossCountBits = 12;

struct Loss {
  ShardId shard{};
  uint64_t number = 0;  // The spec's count of accepted losses, with this one. 0 stands for no loss.
  // All its keys go, because no copy of the index answered, or the logs had lost writes of unknown keys.
  bool index = false;
  // The operator vouches that the silent servers are switched off. Without that, a shard waits while most of
  // its group is silent, because those servers may still be serving clients.
  bool switched_off = false;
  bool no_backup = false;  // No restore will follow, for this loss or for an earlier one.
  // Every member up to the last was gone, but for those that were present.
  uint32_t last_member = 0;
  std::vector<uint32_t> present;
  std::vector<uint32_t> damaged_segments;

  bool lists_member(uint32_t id) const { return id <= last_member && std::ranges::count(present, id) == 0; }
  bool lists_segment(uint32_t id) const { return std::ranges::count(damaged_segments, id) != 0; }
  void fields(auto& io) {
    io(shard, number, index, switched_off, no_backup, last_member, present, damaged_segments);
  }
};

}  // namespace tessera
