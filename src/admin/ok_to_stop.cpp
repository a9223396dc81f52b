#include "admin/ok_to_stop.h"

#include "admin/servers.h"

namespace tessera {

std::optional<std::string> find_objection(const ClusterStatus& status, const ControlStatus& control,
                                          const ServerStatus& server) {
  if (server.objection) return server.objection;
  // An edit that the servers do not show yet may be about to put the server to use.
  if (status.followed_serial < control.spec_serial)
    return "the keepers have yet to take up the latest change";
  if (!server.holds_data && (server.draining || !server.reachable)) return std::nullopt;
  // Clients settle the writes that a failover left in doubt only once it is over.
  const bool awaits_keeper = std::ranges::any_of(status.shards, &ShardStatus::unvouched);
  if ((!status.serving || std::ranges::any_of(status.shards, &ShardStatus::paused)) && !awaits_keeper)
    return "a failover is still under way";
  // The data would be safe, but nobody would fail its shards over.
  if (status.unattended_shards() > 0) return "some shards have no keeper";
  if (awaits_keeper) return control.obstacle().value_or("no keeper has vouched for some servers lately");
  return control.obstacle();
}

bool needs_drain(const ClusterStatus& status, const ServerStatus& server) {
  // One that has no data may get some at any moment.
  const bool may_have_data = server.holds_data || (!server.draining && !server.voter);
  return status.geometry.m == 1 && may_have_data && server.reachable && can_drain(status, server.address);
}

}  // namespace tessera
