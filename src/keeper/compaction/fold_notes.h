// Lets folding go on while a retired copy stands in for the new standby's index.
//
// That index and the log must together hold every write, and the index is out of reach. So before a fold
// frees its chunks, it logs a note of where their live records have gone, at 20 bytes for each. The notes
// stay in the log, and go wherever it goes, until the retired copy is dropped.
//
// Such a list for a cleaning could take more room than that frees. So its note only names the segments that
// hold the survivors. See failover/survivors.h.
#pragma once

#include <set>

#include "format/fold_note.h"
#include "keeper/log_io.h"

namespace tessera {

// Takes a chunk on every copy, as a client would, and logs the slots there. False too if the log has no room.
Task<bool> log_fold_notes(ShardOwner& owner, std::span<const SlotAt> slots);

Task<bool> log_survivors(ShardOwner& owner, const std::set<uint32_t>& segments);

// Adds the slots and the segments that a whole note lists.
void read_fold_note(const Geometry& geometry, Bytes record, std::vector<SlotAt>& slots,
                    std::set<uint32_t>& segments);

}  // namespace tessera
