// One thread's direct access to a cluster's shards, below the level of keys.
#pragma once

#include "backup/failure.h"
#include "client/routing/cluster.h"
#include "net/loop.h"

namespace tessera::backup {

struct Connection {
  explicit Connection(ClientSettings settings) : cluster(loop, std::move(settings)) {
    require(loop.run(cluster.open()));
    watch_.after(kWatchInterval);
  }

  static void require(const Verdict& verdict) {
    if (verdict.status != TESSERA_OK) throw Failure(verdict.status, verdict.message);
  }
  int64_t time_ms() { return cluster.peers().sender().cluster_ms(loop.now()); }
  void pause(Duration time) {
    for (const Time end = loop.now() + time; loop.now() < end;) loop.turn(end - loop.now());
  }

  net::Loop loop;
  Cluster cluster;

 private:
  static constexpr Duration kWatchInterval = 25ms;

  // Without this, each READ from a silent server would wait for its own timeout, long after the failover.
  Timer watch_{loop, [this] {
                 cluster.look_if_stalled();
                 watch_.after(kWatchInterval);
               }};
};

}  // namespace tessera::backup
