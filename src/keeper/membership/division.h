// Divides the shards among the keepers. Every keeper works out the same division from the same seats.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "format/spec.h"

namespace tessera {

using Seats = std::map<uint32_t, uint32_t>;  // For each, the most shards that its keeper can take.

// Returns, for each shard, the seat of the keeper that should have it. `seats` must not be empty.
//
// The shares differ by one shard at most. When one keeper of a full row of seats dies, only its own shards
// move, and when a keeper takes an empty seat, only the shards that it gets move. What a keeper cannot take
// goes to those that can, and stays its own if there are none.
//
// `groups` has the group of each shard. A server's death gives all the shards of its group work at once, so
// they go to different keepers as far as those rules allow.
std::vector<uint32_t> divide_shards(std::span<const uint32_t> groups, const Seats& seats);

// All that the division takes from the spec.
//
// Any change of `groups` moves most shards. So from level 5 on, keepers divide the places of groups of equal
// size, and each shard has a place, if possible one of its own group's. A shard's change of group then moves
// few others, or none.
struct Places {
  explicit Places(const Spec& spec);
  Places() = default;
  friend bool operator==(const Places&, const Places&) = default;

  std::vector<uint32_t> groups;  // Of each place.
  std::vector<uint32_t> of_shard;
};

std::vector<uint32_t> divide_shards(const Places& places, const Seats& seats);

}  // namespace tessera
