// Marks what can no longer be read as lost, and says what of a shard an operator has given up.
#pragma once

#include "keeper/compaction/stripe_writer.h"
#include "keeper/log_io.h"

namespace tessera {

// A replay has met damage that hides which keys it hit. Any key might come back with an old value, so the
// shard waits for another copy, or for the operator to give up all its keys.
View with_unreadable_logs(ShardOwner& owner);
bool awaits_a_readable_log(const View& view);

// For chunks that are damaged on every copy, before they are freed: marks the records that are still live in
// them as lost, and brings the checkpoints up to date, so that no replay goes back to an older version.
Task<bool> write_off_chunks(ShardOwner& owner, SegmentTable& segments, const ChunkTable& table,
                            std::span<const uint32_t> heads);

// Marks those of these live slots as lost whose records in segments are damaged beyond repair, with every
// block in reach. Their keys answer "lost" already. It passes over any other slot, and any that has changed.
Task<bool> write_off_records(ShardOwner& owner, SegmentTable& segments, std::map<SlotIndex, Slot> slots);

// Marks as lost the home's slots that point into no segment. The shard must be paused.
Task<bool> write_off_strays(ShardOwner& owner, SegmentTable& segments);

// Whether the accepted loss covers what the shard is stranded for now.
bool may_give_up_index(const View& view);

// The view of a stranded shard, changed so that it starts again with no keys, and awaits a restore.
View give_up_index(View view);

// Frees the unreadable segments that no slot of any copy points into. A keeper that dies can leave one half
// added or half erased, unseen by status and so never rebuilt. It needs no operator, because it loses
// nothing.
Task<bool> forget_unused(ShardOwner& owner, SegmentTable& segments, Extents& extents);

}  // namespace tessera
