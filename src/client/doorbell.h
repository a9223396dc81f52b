// Asks keepers to stream their shards to a backup. See "A backup" in docs/protocol.md.
#pragma once

#include "client/routing/cluster.h"
#include "format/pass_words.h"

namespace tessera {

// It rings at each shard whenever that is `wanted`, and ends only if one of those is lost, which it yields.
Task<ShardId> keep_ringing(Cluster& cluster, Doorbell bell, std::function<bool(HashSlice)> wanted);

}  // namespace tessera
