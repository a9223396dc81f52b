// Seals a copy's log, and gives it to other copies.
#pragma once

#include "upkeep/chunks.h"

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

}  // namespace tessera
