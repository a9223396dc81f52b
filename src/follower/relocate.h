// Finds the saved keys in an index that has been resized, so that a backup need not copy them again.
#pragma once

#include "follower/blocks.h"
#include "follower/index_reader.h"

namespace tessera::backup {

// Reads the route's index, and appends a move for each key that is still at its saved version there.
Task<bool> find_moves(Shard& shard, const Route& route, const Holdings& saved, std::vector<Move>& moves);

}  // namespace tessera::backup
