// Brings the checkpoints up to date with slots of the live index.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

// Whether a long round leaves in several messages, so that the server works while the rest is still being
// written. That costs wake-ups, and shortens the time for which the slot lock is held.
enum class Sending : uint8_t { kAtOnce, kInBatches };
inline bool ends_batch(Sending sending, size_t slot) { return sending == Sending::kInBatches && slot % 1024 == 1023; }

// Writes the slots to every standby, and counts them in the census. Yields by how many bytes their records
// have grown, or nothing if it was interrupted. So that no version is lowered, the live index must have shown
// these ones since anybody else last held the slot lock.
Task<std::optional<int64_t>> save_slots(ShardOwner& owner, SegmentTable& segments,
                                        std::span<const SlotAt> slots, Sending sending = Sending::kAtOnce);

}  // namespace tessera
