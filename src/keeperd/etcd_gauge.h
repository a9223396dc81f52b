// Keeps asking etcd how full it is, for the metrics. It fills up if nobody compacts it.
#pragma once

#include <mutex>

#include "etcd/etcd_coordinator.h"
#include "metrics/page.h"

namespace tessera::keeper {

class EtcdGauge {
 public:
  EtcdGauge(net::Loop& loop, std::shared_ptr<etcd::Session> session);

  // Adds nothing until etcd has told. Any thread may call this.
  void add_to(metrics::Page& page) const;

 private:
  Task<> keep_asking(Env& env);

  EtcdCoordinator coordinator_;
  mutable std::mutex mutex_;
  std::optional<Coordinator::Usage> usage_;
  Scope tasks_;
};

}  // namespace tessera::keeper
