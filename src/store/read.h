// Gets and scans.
#pragma once

#include "store/lookup.h"

namespace tessera {

// On success each request has its own result. Any other cause applies to them all.
Task<Cause> get(Shard& shard, Job& job);

// A cursor is a shard's number and a slot's, 32 bits each. Slots never move, and the index grows only at
// its end, so a key that is present throughout cannot be missed.
inline uint32_t cursor_shard(uint64_t cursor) { return static_cast<uint32_t>(cursor >> 32); }
Task<Cause> scan(Shard& shard, Job& job);

}  // namespace tessera
