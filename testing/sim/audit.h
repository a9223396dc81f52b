// Checks of the design's invariants, made by looking straight at the servers' memory.
#pragma once

#include "sim/cluster.h"

namespace tessera::sim {

// May be called between any two events. Throws a Violation.
void audit_copies(Cluster& cluster);

// Call it when `key` has been put in etcd. If that began a planned move, it fails the run unless the shard
// has its groups to itself.
void audit_permit(Cluster& cluster, const std::string& key);

// Waits until an idle cluster has drained its logs, and accounts for every extent. Throws a Violation.
void await_rest(Cluster& cluster);

}  // namespace tessera::sim
