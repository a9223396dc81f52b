// Finds chunks whose first entry has been damaged into another good one.
//
// The fill beside such an entry still names the chunk, whereas a keeper empties the fill of a chunk that it
// frees. Not every keeper has done so, but a chunk that was folded is harmless to bring back: the log is then
// as if it had yet to be freed.
#pragma once

#include "keeper/log_io.h"

namespace tessera {

// Whether the entry is closed, and does not continue the one before it.
bool begins_a_closed_run(const ChunkTable& table, uint32_t unit);

// Looks behind the entries of those units, which must begin closed runs. It mends both the copy and `table`.
Task<bool> recover_hidden_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table,
                                 std::vector<uint32_t> units);
// The same for all of a sealed log.
Task<bool> recover_hidden_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table);

}  // namespace tessera
