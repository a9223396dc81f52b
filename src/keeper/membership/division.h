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

// The `groups` for that.
std::vector<uint32_t> groups_to_divide(const Spec& spec);

}  // namespace tessera
