// Works out what a damaged slot was.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

// Every version that a key has had is less than this above the view's restart_version.
constexpr uint64_t kVersionJump = uint64_t{1} << 40;

// The record of a slot that points into this segment, read around any damage.
Task<bool> salvage(ShardOwner& owner, const Segment& segment, SlotAt seen, std::string& bytes);

// Whether the slot, apart from its claims, is exactly what the record that it points at would publish.
Task<bool> matches_its_record(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt seen);

enum class Standing : uint8_t { kSound, kDamaged, kUnknown };
// What its record says of a live slot for which no anchor vouches. A record that has been freed since the
// slot was read counts as damage.
Task<Standing> ask_its_record(ShardOwner& owner, SegmentTable& segments, SlotAt seen);

// The word that a slot was before one byte or two bits changed, if its record confirms that or it was empty.
Task<std::optional<Slot>> work_out_slot(ShardOwner& owner, SegmentTable& segments, const Copy& copy,
                                        SlotAt damaged);

// For a replay into `copy`. Replaces a damaged slot with one that, together with the log, is up to date. If
// there is no telling, that is a lost one. `logged` is the slot's highest version in the log, or 0.
Task<bool> repair_slot(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt& seen,
                       SlotVersion logged);

}  // namespace tessera
