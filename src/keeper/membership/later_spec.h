// Finds out from the servers whether etcd has forgotten an edit of the spec.
#pragma once

#include <set>

#include "format/spec.h"
#include "keeper/coordinator.h"
#include "remote/peers.h"

namespace tessera {

// Whether any of these servers has a view of this cluster with a later spec than etcd holds. Empty if etcd
// does not answer.
Task<std::optional<bool>> know_a_later_spec(Peers& peers, std::set<std::string> addresses, Geometry geometry,
                                            Coordinator& coordinator);

// Whether `other` is of a cluster that has ended, and whose servers have passed to this one. Only an old copy
// of etcd has such a spec, since a cluster is created on empty servers.
Task<bool> is_of_a_former_cluster(Env& env, Secret secret, Spec other, Geometry geometry);

}  // namespace tessera
