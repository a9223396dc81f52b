// Gives a new standby the chunks that its failover left behind. See format/hollow_chunk.h.
#pragma once

#include "format/hollow_chunk.h"
#include "keeper/log_io.h"

namespace tessera {

// Fills a few MiB of the standby's hollow chunks from a complete or retired copy, on which those must be
// closed. No chunk may be freed meanwhile. Yields whether it found any, or nothing if it was interrupted.
// It takes only those whose first entries are `wanted`.
Task<std::optional<bool>> fill_some_hollow_chunks(ShardOwner& owner, Copy source, Copy standby,
                                                  Time gives_way_until = Time::min(),
                                                  bool (*wanted)(Word) = is_hollow);

}  // namespace tessera
