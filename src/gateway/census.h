// The cluster's keys and memory, as its keepers report them, for INFO.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "base/task.h"
#include "net/loop.h"

namespace tessera::gateway {

struct Census {
  uint64_t keys = 0;
  uint64_t live_bytes = 0;    // Of keys and values.
  uint64_t usable_bytes = 0;  // The live bytes at which the cluster is full.
  uint64_t used_bytes = 0;    // With parity, garbage, indexes and logs.
};

// It yields nothing unless every shard has been counted.
using TakeCensus = std::function<Task<std::optional<Census>>(Env&)>;

// Many clients send INFO as they connect, and a census connects to every server. So nobody waits for one, and
// it is taken again only when somebody has asked and the last is some seconds old.
class LatestCensus {
 public:
  // It takes the first at once, and all on that loop's thread.
  LatestCensus(net::Loop& loop, TakeCensus take);

  // Any thread may call this.
  std::optional<Census> ask();

 private:
  Task<> keep_fresh();

  net::Loop& loop_;
  const TakeCensus take_;
  std::atomic<bool> is_wanted_ = true;
  std::mutex mutex_;
  std::optional<Census> latest_;
  Scope task_;
};

}  // namespace tessera::gateway
