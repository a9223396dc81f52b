// Reads a log that can no longer change: to give it to other copies, and to replay it into an index.
#pragma once

#include "upkeep/copies.h"

namespace tessera {

// Cuts the owners of a copy's open chunks. If the copy is fenced, no record can be added to it after that.
Task<bool> seal_log(Tenure& tenure, const Copy& copy, ChunkTable& table);

// Makes the logs of `others` the same as the source's. Adds the slot that each of its records would publish
// to `found`, if that is given. `witnesses` are sealed copies from which damaged records are mended first.
Task<bool> give_log(Tenure& tenure, const Copy& source, const ChunkTable& table, std::vector<Copy> others,
                    std::vector<Sighting>* found, std::vector<Copy> witnesses = {});

// Writes each of these slots that is newer than the index's. Numbers are claimed before they are logged,
// so the highest is always safe to keep.
Task<bool> replay(Tenure& tenure, const Copy& copy, std::vector<Sighting> found);

}  // namespace tessera
