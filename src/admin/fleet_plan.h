// The machines that a load needs. It does no I/O.
//
// Memory, shards and homes come from the code that keepers and `create` go by. Cores and links come from unit
// costs, which docs/sizing.md lists with the runs that measured them.
#pragma once

#include "format/spec.h"

namespace tessera {

struct FleetLoad {
  uint64_t keys = 0;
  uint64_t pair_bytes = 0;  // Of a key and its value.
  uint64_t operations_per_s = 0;
  uint32_t write_percent = 15;
  bool even_writes = false;  // No key is much busier than another.
  uint32_t clients = 1;
  uint32_t batches_per_s = 20;  // Of each client.
};

struct FleetHardware {
  uint32_t k = 4;
  uint32_t m = 1;
  uint64_t server_bytes = 0;
  uint32_t server_gbit = 25;
  uint32_t keeper_gbit = 25;
  uint32_t zones = 0;  // If given, the cluster must carry the load without any one of them.
};

struct FleetPlan {
  Spec spec;  // Its racks are the zones.
  uint32_t groups = 0;
  const char* limit = "";    // Why there are no fewer servers, if there could be.
  uint64_t usable_keys = 0;  // While a zone is down, if there are zones.

  double server_cores = 0;  // Of each, on average.
  double server_gbit = 0;   // That the busiest sends.
  uint32_t keepers = 0;
  // Of each, while one is down, or a whole zone.
  uint32_t keeper_cores = 0;
  double keeper_gbit = 0;
  uint64_t keeper_bytes = 0;
};

// The keys of that size at which a cluster of like groups refuses puts.
uint64_t count_usable_keys(const Spec& spec, uint64_t pair_bytes);

// Why that code cannot survive the loss of one of those zones, if so.
std::optional<std::string> find_lack_of_zones(const FleetHardware& hardware);

// The smallest cluster whose data stays below the alert, and whose links and keepers' cores are at most
// half busy. Empty if no cluster of such servers can carry the load.
std::optional<FleetPlan> plan_fleet(const FleetLoad& load, const FleetHardware& hardware);

}  // namespace tessera
