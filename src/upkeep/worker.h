// Everything that a keeper does for one shard, one step at a time and the most urgent first.
#pragma once

#include "upkeep/tenure.h"

namespace tessera {

std::unique_ptr<KeeperHost::Running> start_worker(Workplace workplace, uint32_t shard);

}  // namespace tessera
