// Marks what can no longer be read as lost, and gives it up when an operator has said so.
#pragma once

#include "upkeep/chunks.h"
#include "upkeep/packer.h"

namespace tessera {

// A replay has met damage that hides which keys it hit. Any key might come back with an old value, so the
// shard waits for another copy, or for the operator.
View with_unreadable_logs(Tenure& tenure);
bool awaits_a_readable_log(const View& view);

// For chunks that are damaged on every copy, before they are freed: marks the records that are still live in
// them as lost, and brings the checkpoints up to date, so that no replay goes back to an older version.
Task<bool> write_off_chunks(Tenure& tenure, SegmentTable& segments, const ChunkTable& table,
                            std::span<const uint32_t> heads);

// The view of a stranded shard, changed so that it starts again with no keys.
View give_up_index(View view);

// Frees the unreadable segments that no slot of any copy points into. A keeper that dies can leave one half
// added or half erased, unseen by status and so never rebuilt. It needs no operator, because it loses
// nothing.
Task<bool> forget_unused(Tenure& tenure, SegmentTable& segments, Extents& extents);

// Moves what can be read out of the segments that are lost or damaged, deletes the other keys in them and
// in damaged slots, and frees those segments.
Task<bool> give_up_records(Tenure& tenure, SegmentTable& segments, Extents& extents);

}  // namespace tessera
