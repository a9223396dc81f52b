// The commands that change which servers a cluster has, or how it uses them. Each may be repeated if its
// outcome was unknown.
#pragma once

#include "admin/operator.h"

namespace tessera {

using Addresses = std::vector<std::string>;

// Adds running servers, and waits until data has spread onto them. Without a `group`, the cluster must have
// only one, and they join that. The `group` of each server is ignored. Any may be a voter.
Task<Verdict> add_servers(Operator& admin, std::vector<ServerSpec> servers, std::optional<uint32_t> group,
                          Patience patience);

// Moves all data off the servers, at full protection.
Task<Verdict> drain_servers(Operator& admin, Addresses addresses, Patience patience);
// Whether that would be accepted for this server, or would be if it were not draining already.
bool can_drain(ClusterStatus status, const std::string& address);
Task<Verdict> undo_drain(Operator& admin, Addresses addresses, Patience patience);

// Takes servers out of the cluster that are drained, or dead and rebuilt. Once it has succeeded, no shard
// uses them or will use them, so they can be stopped.
Task<Verdict> remove_servers(Operator& admin, Addresses addresses, Patience patience);

// Stores a change of the settings. The number of homes decides where the copies lie, and so how much fits.
Task<Verdict> retune(Operator& admin, std::function<void(Tuning&)> change);

}  // namespace tessera
