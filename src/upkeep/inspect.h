// The state of a cluster, as read from its memory servers at this moment. It needs no etcd and no keeper.
#pragma once

#include <string>
#include <vector>

#include "format/report.h"
#include "format/spec.h"
#include "store/store.h"

namespace tessera {

struct ServerStatus {
  std::string address;
  std::string rack;
  uint32_t group = 0;
  bool reachable = false;
  bool joined = false;  // Every shard of its group counts this incarnation as up.
  bool draining = false;
  bool holds_data = false;  // Some shard has an index, a log or a block there.
  bool ok_to_stop = false;  // Everything stays readable without it.
  uint32_t homes = 0;
  uint32_t standbys = 0;
  uint64_t region_bytes = 0;
  uint64_t allocated_bytes = 0;
};

struct ShardStatus {
  uint32_t shard = 0;
  uint32_t group = 0;
  uint64_t epoch = 0;
  std::string keeper;
  std::string home;
  std::vector<std::string> standbys;
  bool serving = false;
  bool whole = false;
  bool moving = false;         // A planned move is under way.
  int can_lose = 0;            // -1 if something is unreadable now.
  bool index_lost = false;     // No copy of its index answers: all its keys are affected.
  bool log_lost = false;       // Its log lacks writes that nobody can name: all its keys are affected.
  uint32_t lost_segments = 0;  // With more than m blocks missing.
  Report report;
};

struct ClusterStatus {
  Verdict verdict;  // If it is not TESSERA_OK, no cluster was found and the rest is empty.
  Geometry geometry;
  uint64_t spec_serial = 0;  // The latest that any shard follows.
  Tuning tuning;
  bool serving = false;  // Every shard takes gets and puts.
  bool whole = false;    // It can lose m servers.
  bool moving = false;
  int can_lose = 0;  // How many more servers, or racks where they are named, whichever they are.
  std::vector<ServerStatus> servers;
  std::vector<ShardStatus> shards;
  Report total;  // Sums; the least of scrubs_done, scrub_percent, counted and written_at_ms.
};

Task<ClusterStatus> inspect(Env& env, ClientSettings settings);

}  // namespace tessera
