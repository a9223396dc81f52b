// Checks that the servers of a configuration file, and the spec under its etcd prefix, are one cluster.
#pragma once

#include "client/settings.h"
#include "format/spec.h"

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

// Says what is wrong with the configuration file.
std::string describe(Kinship kinship);

}  // namespace tessera
