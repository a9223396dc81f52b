// Takes a latch from a writer that is presumed dead. See format/deed.h.
#pragma once

#include "keeper/shard_owner.h"

namespace tessera {

// The latch is that of the keys whose first bucket has this slot. One that is not stale is left alone.
Task<bool> free_stale_latch(ShardOwner& owner, SlotIndex slot);

}  // namespace tessera
