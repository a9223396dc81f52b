// A local Tessera cluster, from `tessera up` to `tessera down`.
#pragma once

#include <string>
#include <tessera/tessera.hpp>
#include <vector>

#include "bench/report.h"
#include "rig/cluster.h"

namespace tessera::bench {

struct ClusterPlan {
  uint32_t servers = 8;
  std::string code = "6+1";
  uint64_t memory_bytes = 0;       // Of each server. 0 leaves ample room for the job's data.
  std::vector<std::string> flags;  // More for `tessera up`.
};

class TesseraCluster : public rig::Cluster {
 public:
  TesseraCluster(const ClusterPlan& plan, uint64_t live_bytes);

  ClientOptions client_options() const { return {.config_path = config()}; }
  Connect driver() const;
  Roles roles() const;

  // Waits until folding and cleaning have stopped, or for two minutes.
  Json status_at_rest() const;
};

}  // namespace tessera::bench
