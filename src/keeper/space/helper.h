// A keeper's thread that makes the blocks which any shard's keeper offers. See format/loan.h.
#pragma once

#include "keeper/keeper.h"

namespace tessera {

// The board must have been posted, and must outlive the result.
std::unique_ptr<KeeperHost::Running> start_helper(Env& env, const Secret& secret, const HealthBoard& board);

}  // namespace tessera
