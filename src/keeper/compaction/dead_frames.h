// Finds frames of the log whose slots have moved on, from their headers alone. A fold need not read those.
#pragma once

#include "keeper/log_io.h"

namespace tessera {

// Fills `dead` with some of the dead frames of each chunk, in order. The chunks must be closed on the home.
Task<bool> find_dead_frames(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                            std::span<const uint32_t> heads, std::vector<FramesToSkip>& dead);

}  // namespace tessera
