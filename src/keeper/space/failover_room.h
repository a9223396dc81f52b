// Whether failovers would find room for their new copies, with the extents that are free now. Keepers keep
// that room free (see room.h), but a loss spends it, so status checks. It does no I/O.
#pragma once

#include <map>
#include <set>

#include "format/view.h"

namespace tessera {

class FailoverRoom {
 public:
  // `free_extents` has an entry for the address of each server that is alive.
  FailoverRoom(const Spec& spec, std::span<const View> views, std::map<std::string, uint64_t> free_extents);

  // Whether every shard with a copy on that server would have a home and a standby again without it.
  bool suffices_without(const std::string& address) const;
  // How many servers or racks may be lost before the shard could be left with one copy, and no room for more.
  int can_lose(ShardId shard) const;

 private:
  using Addresses = std::set<std::string>;
  struct Copies {
    Addresses on;
    std::vector<std::string> candidates;  // For a new copy, the best first.
    uint64_t extents = 0;                 // Of one.
  };

  // The shards that would be left with one copy for lack of room.
  std::set<ShardId> stopped_by(const Addresses& lost) const;

  uint32_t m_;
  std::map<std::string, uint64_t> free_;
  std::map<std::string, std::string> domains_;  // By address.
  std::map<ShardId, Copies> shards_;
};

}  // namespace tessera
