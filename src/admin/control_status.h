// What etcd says of the keepers, and whether they could commit a failover now.
#pragma once

#include "admin/inspect.h"
#include "keeper/coordinator.h"
#include "keeper/membership/heartbeat.h"

namespace tessera {

struct KeeperStatus {
  std::string name;
  Heartbeat heartbeat;
};

struct ControlStatus {
  std::optional<std::string> etcd_error;  // Why etcd takes no commit.
  bool doubted = false;                   // etcd has lost data, and has yet to be recovered.
  bool lays_out = false;  // Whatever cannot be read is a shard that keepers have yet to lay out.
  uint64_t spec_serial = 0;
  std::optional<Coordinator::Usage> etcd_usage;
  std::vector<KeeperStatus> keepers;

  // Why a server that died now might not be failed over.
  std::optional<std::string> obstacle() const;
};

// `shown` is what the servers have shown before. The keepers of another cluster do not count.
Task<ControlStatus> inspect_control(Coordinator& coordinator, const ClusterStatus& shown);

}  // namespace tessera
