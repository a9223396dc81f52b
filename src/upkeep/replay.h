// Reads a log that can no longer change: to give it to other copies, and to replay it into an index.
#pragma once

#include "upkeep/segment_table.h"

namespace tessera {

// Cuts the owners of a copy's open chunks. If the copy is fenced, no record can be added to it after that.
Task<bool> seal_log(Tenure& tenure, const Copy& copy, ChunkTable& table);

// What a replay takes from a log.
struct Findings {
  std::vector<Sighting> slots;  // That its records would publish.
  bool unreadable = false;      // It has lost records, and nothing says of which keys.
};

// Repairs the source's log, and makes the logs of `others` the same. `witnesses` are sealed copies that may
// have what the source has lost. Unless that loss was accepted, it stops as soon as `found` is unreadable.
Task<bool> give_log(Tenure& tenure, const Copy& source, ChunkTable table, std::vector<Copy> others,
                    Findings* found, std::vector<Copy> witnesses = {});

// Writes each of these slots that is newer than the index's. Numbers are claimed before they are logged,
// so the highest is always safe to keep. It repairs the damaged slots that it meets, and those that a scrub
// has met.
Task<bool> replay(Tenure& tenure, SegmentTable& segments, const Copy& copy, std::vector<Sighting> found);

}  // namespace tessera
