// Replays what was found in a sealed log into an index.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

// Writes each of these slots that is newer than the index's. Numbers are claimed before they are logged,
// so the highest is always safe to keep. It repairs the damaged slots that it meets, and those that a scrub
// has met.
Task<bool> replay(ShardOwner& owner, SegmentTable& segments, const Copy& copy, std::vector<SlotAt> found);

}  // namespace tessera
