// Works out what a damaged slot of a checkpoint was.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

// Every version that a key has had is less than this above the view's restart_version.
constexpr uint64_t kVersionJump = uint64_t{1} << 40;

// Where a slot starts again, above every number that `version` can have granted. Each slot goes somewhere
// else, because no two may share their versions.
inline SlotVersion version_above(SlotVersion version, SlotIndex index) {
  const uint64_t above = version + kLargestStep + 1 + (mix(mix(version) + index) % (kVersionJump / 4));
  return SlotVersion{std::min<uint64_t>(above, kMaxVersion)};
}

// The record of a slot that points into this segment, read around any damage.
Task<bool> salvage(ShardOwner& owner, const Segment& segment, SlotAt seen, std::string& bytes);

// Whether the slot is exactly what the record that it points at would publish.
Task<bool> matches_its_record(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt seen);

// For a replay into `copy`. Replaces a damaged slot with one that, together with the log, is up to date. If
// there is no telling, that is a lost one. `logged` is the slot's highest version in the log, or 0.
Task<bool> repair_slot(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt& seen,
                       SlotVersion logged);

}  // namespace tessera
