// Works out what a damaged slot of a checkpoint was.
#pragma once

#include "upkeep/segment_table.h"

namespace tessera {

// More than any slot's version reaches in days of being written flat out.
constexpr uint64_t kVersionJump = uint64_t{1} << 40;

// The record of a slot that points into this segment, read without each column in turn if need be.
Task<bool> salvage(Tenure& tenure, const Segment& segment, Sighting seen, std::string& bytes);

// For a replay into `copy`. Replaces a damaged slot with one that, together with the log, is up to date. If
// there is no telling, that is a lost one. `logged` is the slot's highest version in the log, or 0.
Task<bool> repair_slot(Tenure& tenure, SegmentTable& segments, const Copy& copy, Sighting& seen,
                       uint64_t logged);

}  // namespace tessera
