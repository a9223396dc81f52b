// Raises a cluster's level, so that it writes the latest format. See docs/operations.md.
#pragma once

#include <map>

#include "admin/control_status.h"
#include "admin/operator.h"

namespace tessera {

// The programs that a higher level would fence.
struct OldPrograms {
  std::vector<KeeperStatus> keepers;
  std::map<std::string, uint64_t> connections;  // By server. See remote/headcount.h.

  bool none() const { return keepers.empty() && connections.empty(); }
};

// It refuses unless the cluster is whole and has a keeper of this release. It takes some seconds if it finds
// any, since those that have only just ended may still be listed.
Task<Verdict> find_old_programs(Operator& admin, OldPrograms& found);

// Stores the latest level in the spec if that lacks it, and waits until every shard serves at that level.
Task<Verdict> raise_level(Operator& admin, Patience patience);

}  // namespace tessera
