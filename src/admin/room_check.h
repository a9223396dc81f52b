// The questions about room and protection that commands ask before they act. The answers come from
// keeper/space/room.h, which keepers go by too.
#pragma once

#include "admin/inspect.h"
#include "keeper/space/room.h"

namespace tessera {

// Why a cluster would have no room for data, or for the keys that are announced, if so. Each server of the
// spec must state its memory.
std::optional<std::string> find_lack_of_room(const Spec& spec);

// Why a change of the spec would leave a shard less room than it has, and too little for what it holds, if
// so. Even a further server can do that, as the only one in a rack that every segment then needs.
std::optional<std::string> find_lack_of_room(const ClusterStatus& status, Spec changed);

// The same for a spec that has more shards.
std::optional<std::string> find_lack_of_room_to_split(const ClusterStatus& status, const Spec& changed);

// Why keepers would not leave `homes` as it is to be, if so.
std::optional<std::string> find_too_few_homes(const ClusterStatus& status, Spec changed);

// A lack of room, or why a group that is to lose servers or to gain shards would have too few servers up, or
// racks that protect its data less well than now.
std::optional<std::string> find_weakness(const ClusterStatus& status, Spec changed);

// For an edit that brings servers back or removes them, and so must be possible while others are down. It
// objects only to what would last with every server up: shards that move to a weaker group, a drain under way
// that now costs a rack, or a lack of room.
std::optional<std::string> find_lasting_weakness(const ClusterStatus& status, Spec changed);

}  // namespace tessera
