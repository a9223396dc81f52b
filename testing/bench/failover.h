// Takes a server away under load, and measures what the clients see until the cluster is whole again.
#pragma once

#include <optional>

#include "bench/tessera_cluster.h"

namespace tessera::bench {

enum class Fault : uint8_t { kKill, kSilence, kKillWithKeeper };
enum class Victim : uint8_t { kHome, kStandby, kBlocks };

struct Failover {
  Job job{.warmup_seconds = 10};  // Its `seconds` pass before the fault, and at least as many after it.
  Fault fault = Fault::kKill;
  Victim victim = Victim::kHome;
  bool narrate = false;  // Prints each second as it passes.
};

struct Recovery {
  Result result;
  size_t fault_second = 0;  // The fault came as this second began.
  std::optional<double> seconds_until_whole;
  double lost_bytes = 0;
};

Recovery run_failover(const TesseraCluster& cluster, const Failover& failover);
Json describe(const Recovery& recovery);
// Throws if an answer was wrong, or if the cluster did not become whole.
void insist_recovered(const Recovery& recovery);

}  // namespace tessera::bench
