// Runs the same jobs against Tessera and Valkey in turn, and prints the table.
#pragma once

#include <string>
#include <vector>

#include "bench/tessera_cluster.h"

namespace tessera::bench {

struct Comparison {
  Job job{.warmup_seconds = 30, .seconds = 30};  // Each case is a variation of it.
  ClusterPlan plan;
  std::vector<std::string> cases{"main", "cache-on", "cache-off"};
  std::string only;  // "tessera" or "valkey".
  std::string valkey_path;
  bool json = false;
};

std::vector<std::string> case_names();
void compare(const Comparison& comparison);

}  // namespace tessera::bench
