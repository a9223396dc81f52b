// `tessera chaos`: rounds of load and faults on one local cluster, each checked when it ends.
//
// Each round has keys of its own, which are read again and deleted a round later. Other keys are written
// once, and read after every round. So the record that is held stays the same size, however long the run.
#pragma once

#include <iosfwd>

#include "chaos/load.h"
#include "chaos/testbed.h"

namespace tessera::chaos {

struct Campaign {
  Shape shape;
  KeySpace keys;
  Load::Kind kind = Load::Kind::kKeys;
  uint64_t least_trades = 0;
  uint64_t seed = 0;
  double seconds = 60;
  uint32_t clients = 6;
  uint32_t rate = 18'000;                  // Of all clients together.
  std::string evidence = "chaos-failure";  // The folder for the logs and histories of a failed run.
};

// Writes each fault and round to `out`. Returns whether every promise was kept.
bool run(const Campaign& campaign, const std::string& program, std::ostream& out);

}  // namespace tessera::chaos
