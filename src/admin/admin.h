// What operators do to a cluster. Each call returns the reason if it failed.
#pragma once

#include <functional>

#include "client/store.h"
#include "format/spec.h"
#include "keeper/coordinator.h"
#include "verbs/secret.h"

namespace tessera {

using Failure = std::optional<std::string>;

// Stores a new cluster's spec, after which keepers lay the cluster out. Draws the cluster's id and hash
// seed, and assigns the shards. Refuses if etcd holds a cluster, or if a server is unreachable, too small
// or part of a cluster.
Task<Failure> create_cluster(Env& env, Coordinator& coordinator, Spec spec, Secret secret);

// The smallest region among the servers, for plan_geometry().
Task<Verdict> measure_servers(Env& env, std::vector<std::string> addresses, Secret secret,
                              uint64_t& region_bytes);

// Whether these servers may join: they must belong to no other cluster, and none may be a
// second name for another of them or for one of the spec's. It fills in their memory.
Task<Verdict> vet_newcomers(Env& env, Spec spec, std::span<ServerSpec> newcomers, ClientSettings settings);

// Commands call these two through an Operator, which checks that the spec is that of the right cluster.
Task<Verdict> read_spec(Coordinator& coordinator, Spec& spec);

// Applies `edit`, assigns the shards again, and commits if the result has no fault. If another edit gets in
// between, it starts again from that one, so `edit` may run several times.
using SpecEdit = std::function<Failure(Spec&)>;
Task<Verdict> edit_spec(Env& env, Coordinator& coordinator, SpecEdit edit);

// What an operator knows that no server can show.
struct Assurances {
  bool silent_are_dead = false;
  bool survivors_are_current = false;  // No shard has gone on without the copies that are left of it.
};

// Rebuilds etcd's contents from the servers' directories, after etcd lost its disk or was restored from an
// old copy. Keepers refuse to act until then. On the servers it only deposes them. It refuses while a server
// that does not answer could have a later view. See also View::unproven.
Task<Failure> recover_coordinator(Env& env, Coordinator& coordinator, ClientSettings settings,
                                  Assurances assurances = {});

}  // namespace tessera
