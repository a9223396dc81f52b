// Everything that a keeper does for one shard, one step at a time and the most urgent first.
#pragma once

#include <atomic>

#include "keeper/shard_term.h"

namespace tessera {

// What a keeper's main thread and a worker tell each other when the shard falls to another keeper. That one
// needs etcd to take it, so the worker goes on until it has. Each side sets its flag before it reads the
// other.
struct Tenure {
  std::atomic<bool> relieved = false;  // The worker must not claim the shard.
  std::atomic<bool> holds = false;     // It has the shard and no successor, or is taking it.
};

// `tenure` must outlive the worker.
std::unique_ptr<KeeperHost::Running> start_worker(KeeperContext context, ShardId shard, Tenure& tenure);

}  // namespace tessera
