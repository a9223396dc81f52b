// The benchmarks of `tessera measure`. Each starts a cluster of its own, prints a line for each result, and
// throws if an answer was wrong. A missed target is only a figure.
#pragma once

#include <vector>

#include "bench/tessera_cluster.h"

namespace tessera::bench {

struct Scenario {
  Job job;
  ClusterPlan plan;
  bool json = false;
};

// footprint.cpp
void measure_memory(const Scenario& scenario);
void measure_sizes(const Scenario& scenario, const std::vector<uint32_t>& sizes, uint64_t live_bytes,
                   uint32_t steps);
void measure_churn(const Scenario& scenario, const std::vector<uint32_t>& percents_full, double turnovers);
void measure_idle(const Scenario& scenario);

// contention.cpp
void measure_counter(const Scenario& scenario, uint32_t incrementers);
void measure_slow_poller(const Scenario& scenario);

// peak.cpp. It tries each number of clients in `steps`, or searches if there are none.
void measure_peak(const Scenario& scenario, const std::vector<uint32_t>& steps);

// calls.cpp
void measure_calls(const Scenario& scenario, const std::vector<uint32_t>& sizes, uint64_t live_bytes);

}  // namespace tessera::bench
