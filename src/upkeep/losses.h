// Gives up what can no longer be read, when an operator has said so.
#pragma once

#include "upkeep/packer.h"

namespace tessera {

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
