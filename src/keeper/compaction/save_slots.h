// Brings the checkpoints up to date with slots of the live index.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

// Writes the slots to every standby, and counts them in the census. Yields by how many bytes their records
// have grown, or nothing if it was interrupted. So that no version is lowered, the live index must have shown
// these ones since anybody else last held the slot lock.
Task<std::optional<int64_t>> save_slots(ShardOwner& owner, SegmentTable& segments,
                                        std::span<const SlotAt> slots);

}  // namespace tessera
