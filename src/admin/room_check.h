// The questions about room that commands ask before they act. The answers come from keeper/space/room.h,
// which keepers go by too.
#pragma once

#include "admin/inspect.h"
#include "keeper/space/room.h"

namespace tessera {

// Why a new cluster would have no room for data, if so. Each server of the spec must state its memory.
std::optional<std::string> find_lack_of_room(const Spec& spec);

// Why the cluster could not carry out a change of its spec, if so. A group that is to lose servers or to gain
// shards must have enough servers up, room for what its shards hold now, and racks that protect them as well
// as now.
std::optional<std::string> find_lack_of_room(const ClusterStatus& status, Spec changed);

// Why the cluster could not hold that much in all, if so, as a restore needs to know.
std::optional<std::string> find_lack_of_room(const ClusterStatus& status, const DataSize& total);

}  // namespace tessera
