// What etcd says of the keepers, and whether they could commit a failover now.
#pragma once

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
  std::vector<KeeperStatus> keepers;

  // Why a server that died now might not be failed over.
  std::optional<std::string> obstacle() const;
};

// `cluster_id` is what the servers show. The keepers of another cluster do not count.
Task<ControlStatus> inspect_control(Coordinator& coordinator, uint64_t cluster_id);

}  // namespace tessera
