// Reads a part of a segment without the bodies of the records that are known to be dead.
//
// A note of a death may be of an earlier segment with the same id, so it counts only if the header at its
// place has its version. Anything unexpected, damage included, is left to a SegmentWalk that reads every
// byte.
#pragma once

#include "keeper/index/live_slots.h"

namespace tessera {

struct SegmentPart {
  uint64_t begin;  // A record or padding starts there.
  uint64_t end;
};

// `deaths` are the segment's, in order. `records` gets all the others that lie whole in the part, and
// `part.end` becomes where the next one starts. Without `spare` it gives way to nobody.
Task<bool> read_live_records(ShardOwner& owner, const Segment& segment, std::span<const Death> deaths,
                             SegmentPart& part, SpareLinks* spare, Scratch& scratch,
                             std::vector<Candidate>& records);

}  // namespace tessera
