// How a keeper's main thread tells its workers what it knows.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "format/spec.h"
#include "verbs/env.h"

namespace tessera {

struct ClusterHealth {
  Spec spec;
  std::set<std::string> dead;      // Addresses that refuse connections, or whose silence has been agreed on.
  std::set<std::string> refusing;  // Those of them that cannot be merely cut off.
  // The servers that have come back from a snapshot, by address, with the life that each then began.
  std::map<std::string, uint64_t> restored;
  Duration patience{0};   // The spec's silence_ms, stretched while the network or the servers are slow.
  bool in_touch = false;  // With etcd.
  bool doubted = false;   // etcd is known to have gone back, and has yet to be recovered.
  bool leads =
      false;  // This keeper has shard 0, and so does the jobs that one keeper does for the whole cluster.
};

class HealthBoard {
 public:
  void post(ClusterHealth health) {
    auto posted = std::make_shared<const ClusterHealth>(std::move(health));
    const std::scoped_lock lock(mutex_);
    health_.swap(posted);
  }
  // Null until the keeper knows its cluster.
  std::shared_ptr<const ClusterHealth> read() const {
    const std::scoped_lock lock(mutex_);
    return health_;
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterHealth> health_;
};

}  // namespace tessera
