// Finds the keys that are written most, from a sample of what waits in the shards' logs. Gets leave no trace
// on a memory server, so keys that are only read do not show.
#pragma once

#include <map>

#include "admin/inspect.h"

namespace tessera {

struct LogSample {
  std::map<std::string, uint64_t> writes_by_key;
  uint64_t writes = 0;
};

// Returns a sample for each shard. It is empty if the shard's log is, or if its home does not answer.
Task<std::vector<LogSample>> sample_logs(Env& env, ClientSettings settings, const ClusterStatus& status);

}  // namespace tessera
