// One page of a scan.
#pragma once

#include "store/lookup.h"

namespace tessera {

// A cursor is a shard's number and a slot's, 32 bits each. Slots never move, and the index grows only at
// its end, so a key that is present throughout cannot be missed.
inline uint32_t cursor_shard(uint64_t cursor) { return static_cast<uint32_t>(cursor >> 32); }

// On success the request has its result.
Task<Cause> scan(Shard& shard, Job& job);

}  // namespace tessera
