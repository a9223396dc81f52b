// Crashes more servers than the code covers, beside an operator who accepts whatever status lists as lost.
#pragma once

#include "sim/cluster.h"
#include "sim/probes.h"
#include "sim/trades.h"

namespace tessera::sim {

class Losses {
 public:
  Losses(Cluster& cluster, uint32_t disasters);

  // Call it once the other faults have stopped. It returns when nothing is lost any more.
  void end();
  // Tells the checker that each key of a shard that was listed may have become absent, once for each
  // acceptance. No key may go back to an older value.
  void excuse(Trades& trades);

 private:
  Task<> strike(uint32_t disasters);
  Task<> put_all_back();
  Task<> watch();
  void saw_probe(std::string_view name);
  Task<> heed_keepers();
  Task<> accept(ClusterStatus listed);

  Cluster& cluster_;
  Dice& dice_;
  bool striking_ = false;
  bool watching_ = false;
  bool ending_ = false;
  bool etcd_was_behind_ = false;
  std::vector<std::pair<HashSlice, checker::Time>> accepted_;
  ProbeWatch probes_{[this](std::string_view name) { saw_probe(name); }};
};

}  // namespace tessera::sim
