// Checks that the servers of a configuration file, and the spec under its etcd prefix, are one cluster,
// and that etcd knows as much of it as the servers do.
#pragma once

#include "client/store.h"
#include "format/spec.h"
#include "keeper/coordinator.h"

namespace tessera {

enum class Kinship : uint8_t {
  kSameCluster,
  kOtherCluster,
  kUnknown,  // No configured server names a cluster, and the spec lists none of their addresses.
};

// Asks the configured servers which cluster they belong to. Most of those that name one decide, because a
// file may list a few addresses that have since gone to another cluster. If none does, as in a new cluster,
// the addresses decide.
Task<Kinship> compare_with_servers(Env& env, ClientSettings settings, Spec spec);

// Refuses an etcd that is marked as having lost data, or whose spec is older than one that the servers show.
// An edit would give the old spec the serial of the true one, or a higher one, and keepers would follow it.
Task<Verdict> refuse_an_old_etcd(Env& env, Coordinator& coordinator, ClientSettings settings,
                                 Geometry geometry);

// Says what is wrong with the configuration file.
std::string describe(Kinship kinship);

}  // namespace tessera
