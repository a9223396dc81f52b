// Reads a shard's log for status and for `tessera top`. It takes no lease and cuts nobody, so what it reads
// may be changing.
#pragma once

#include "format/chunk.h"
#include "format/view.h"
#include "verbs/link.h"

namespace tessera {

// Returns the entry of each unit of the home's log, or nothing if the link fails.
Task<std::vector<ChunkEntry>> read_chunk_entries(Link& home, const View& view);

// Adds READs of the home's log to the round, from that unit on.
void read_log(Round& round, Link& home, const View& view, uint64_t unit, MutableBytes into);

}  // namespace tessera
