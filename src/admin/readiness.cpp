#include "admin/readiness.h"

namespace tessera {

std::optional<std::string> why_not_ready(const ClusterStatus& status, const ServerStatus& server) {
  if (!server.reachable) return server.address + " does not answer";
  if (!server.joined && !server.draining) return server.address + " has yet to join";
  const auto is_in_group = [&](const Member& member) {
    const ServerStatus* other = status.find(member.address);
    return other != nullptr && other->group == server.group;
  };
  for (const ShardStatus& shard : status.shards) {
    // A shard that is moving away still has data in the group.
    const bool is_here =
        shard.group == server.group || std::ranges::any_of(status.views[shard.shard].members, is_in_group);
    if (is_here && !shard.whole) return "shard " + std::to_string(shard.shard) + " of its group is not whole";
  }
  return std::nullopt;
}

}  // namespace tessera
