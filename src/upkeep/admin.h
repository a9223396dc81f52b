// What operators do to a cluster. Each call returns the reason if it failed.
#pragma once

#include <functional>

#include "format/spec.h"
#include "store/settings.h"
#include "upkeep/coordinator.h"

namespace tessera {

using Failure = std::optional<std::string>;

// Stores a new cluster's spec, after which keepers lay the cluster out. Draws the cluster's id and hash
// seed, and assigns the shards. Refuses if etcd holds a cluster, or if a server is unreachable, too small
// or part of a cluster.
Task<Failure> create_cluster(Env& env, Coordinator& coordinator, Spec spec, std::string secret);

// The smallest region among the servers, for plan_geometry().
Task<Failure> measure_servers(Env& env, std::vector<std::string> addresses, std::string secret,
                              uint64_t& region_bytes);

// Whether the servers at these addresses may join: they must belong to no other cluster, and none may be a
// second name for another of them or for one of the spec's.
Task<Failure> vet_newcomers(Env& env, Spec spec, std::vector<std::string> addresses, std::string secret);

Task<Failure> read_spec(Coordinator& coordinator, Spec& spec);

// Applies `edit`, assigns the shards again, and commits if the result has no fault. `edit` may run twice.
// To add a server or a group, append to `servers`. To remove one, set `draining`, wait until
// ServerStatus::holds_data is false, and erase it.
Task<Failure> edit_spec(Coordinator& coordinator, std::function<Failure(Spec&)> edit);

// Rebuilds etcd's contents from the servers' directories, after etcd lost its disk or was restored from an
// old copy. Keepers refuse to act until then. On the servers it only deposes them. It refuses while a silent
// server could have a later view, unless `force` says that the silent ones are dead.
Task<Failure> recover_coordinator(Env& env, Coordinator& coordinator, ClientSettings settings,
                                  bool force = false);

}  // namespace tessera
