#include "admin/readiness.h"

namespace tessera {

std::optional<std::string> why_not_ready(const ClusterStatus& status, const ServerStatus& server) {
  if (!server.reachable) return server.address + " does not answer";
  if (!server.joined && !server.draining) return server.address + " has yet to join";
  for (const ShardStatus& shard : status.shards) {
    if (!shard.whole) return "shard " + std::to_string(shard.shard) + " is not whole";
  }
  return std::nullopt;
}

}  // namespace tessera
