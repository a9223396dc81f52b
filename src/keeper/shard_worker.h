// Everything that a keeper does for one shard, one step at a time and the most urgent first.
#pragma once

#include "keeper/shard_term.h"

namespace tessera {

std::unique_ptr<KeeperHost::Running> start_worker(KeeperContext context, ShardId shard);

}  // namespace tessera
