// A cluster's status, in words.
#pragma once

#include "upkeep/inspect.h"

namespace tessera::cli {

std::string size_text(uint64_t bytes);
std::string time_text(double seconds);
// Such as "1 server" or "3 servers".
std::string count_text(uint64_t count, const std::string& noun);

// Those whose keeper has not reported for several seconds.
size_t unattended_shards(const ClusterStatus& status, int64_t now_ms);

// A line for each shard that has unreadable data. Empty if there is none.
std::string losses_text(const ClusterStatus& status);

// What the memory servers alone cannot tell.
struct StatusExtras {
  int64_t now_ms = 0;
  std::string keepers;  // What etcd says of them. Empty if it was not asked.
  std::string moves;    // From a MoveMeter.
};

std::string summary_text(const ClusterStatus& status, const StatusExtras& extras);
std::string servers_text(const ClusterStatus& status);
std::string shards_text(const ClusterStatus& status);

}  // namespace tessera::cli
