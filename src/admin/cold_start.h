// When a cluster may be loaded from its archive with no operator.
#pragma once

#include "admin/inspect.h"
#include "archive/copies.h"

namespace tessera {

// Whether every shard lacks its index, or has given it up.
bool has_lost_everything(const ClusterStatus& status);

// On empty servers the keepers publish the views one by one. A blank one has no geometry, copy or stream, so
// nothing is decided by it. Returns what to wait for.
std::optional<std::string> find_blank_view(const ClusterStatus& status);

// Why it does not look as if the whole cluster had restarted. After mere crashes, only an operator may take
// the keys back to the archive's values.
std::optional<std::string> find_survivor(const ClusterStatus& status, std::span<const archiver::Line> lines);

// Why such a cluster's keys may still be in some server's memory, if there is a reason.
std::optional<std::string> find_hope(const ClusterStatus& status);

// Whether somebody has accepted its loss. `stored` is from etcd, so the keepers may not have seen it yet.
bool is_accepted(const ClusterStatus& status, const Spec& stored);

}  // namespace tessera
