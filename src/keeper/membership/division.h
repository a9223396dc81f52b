// Divides the shards among the keepers. Every keeper works out the same division from the same seats.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

namespace tessera {

// Returns, for each shard, the seat of the keeper that should have it. `seats` must not be empty.
//
// The shares differ by one shard at most. When one keeper of a full row of seats dies, only its own shards
// move, and when a keeper takes an empty seat, only the shards that it gets move.
std::vector<uint32_t> divide_shards(uint32_t shards, const std::set<uint32_t>& seats);

}  // namespace tessera
