// A local cluster whose servers and etcd are reached through relays, with its nodes named by role.
#pragma once

#include "chaos/network.h"
#include "rig/cluster.h"

namespace tessera::chaos {

struct Shape {
  uint32_t servers = 6;
  uint32_t k = 4;
  uint32_t m = 1;
  uint32_t keepers = 2;
  std::string memory = "512MiB";
  rig::Arguments more_flags;  // For `tessera up`.
};

// Node names, as of one status.
struct Roles {
  std::string home;  // Of the first shard, as are the standbys and the keeper.
  std::vector<std::string> standbys;
  std::string keeper;
  std::vector<std::string> block_holders;  // Servers that are no shard's home or standby.
};

class Testbed {
 public:
  // `program` is the path of `tessera`.
  Testbed(const std::string& program, const Shape& shape);

  const rig::Cluster& cluster() const { return cluster_; }
  Network& network() { return network_; }
  const std::vector<std::string>& servers() const { return servers_; }
  const std::vector<std::string>& keepers() const { return keepers_; }
  std::set<pid_t> keeper_pids() const;

  Roles roles() const;
  // The server that status knows by this address.
  std::string server_at(const std::string& address) const;

  // Waits until the cluster serves without the server, and no shard counts on it.
  void wait_until_dropped(const std::string& server) const;
  // Waits until it is whole, with every server back in.
  void wait_until_healed() const;
  // Waits until every record has left the logs for a stripe.
  void wait_until_folded() const;

 private:
  rig::Arguments add_relays(const Shape& shape, const rig::Cluster& cluster);

  std::vector<std::string> servers_;
  std::vector<std::string> keepers_;
  Network network_;
  rig::Cluster cluster_;
};

}  // namespace tessera::chaos
