// Takes latches from writers that are presumed dead. See format/deed.h.
#pragma once

#include "keeper/shard_owner.h"

namespace tessera {

// Answers a call about the latch of the keys whose first bucket has this slot. If that is stale, it frees all
// the stale ones in its part of the index: a pause leaves thousands, and a poll hears only one call.
Task<bool> free_stale_latches(ShardOwner& owner, SlotIndex slot);

}  // namespace tessera
