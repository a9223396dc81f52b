// Finds the slots that records belong to.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

struct Candidate {
  Bytes
      bytes;  // A record and its alignment. One from the log lies in its frame, and has not been checked yet.
  RecordAddress address{};
};

// For a loop that has come to that candidate, and will need the start of each later one.
inline void prefetch_header(std::span<const Candidate> candidates, size_t at) {
  constexpr size_t kAhead = 12;
  if (at + kAhead < candidates.size()) pool::prefetch(candidates[at + kAhead].bytes.data(), 128);
}

// Of a record in a frame whose header is good. If its slot has moved, only its key says where to, and that
// may be damaged.
bool leads_to_its_slot(const ShardOwner& owner, Bytes logged);

// Reads a slot of the live index for each record, in order. The record is live if that slot has its version.
// If a slot that may be the record's is damaged, it gives one that is not intact. Without the
// segments it does so too for a slot that only its record could vouch for.
Task<bool> read_live_slots(ShardOwner& owner, SegmentTable* segments, std::span<const Candidate> candidates,
                           std::vector<SlotAt>& slots);

}  // namespace tessera
