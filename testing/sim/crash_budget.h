// How many more crashes a cluster has promised to survive.
//
// That is m in each group from the moment it is whole, however many servers are paused or cut off meanwhile.
// There are two limits. A shard that had only n servers up wrote to no more than n, and so survives n - 1.
// A rack counts as one crash only if k + m racks were always up. Once fewer than 2m + 1 have voted, it
// must also be among the first m to have a server crashed or dropped.
#pragma once

#include <set>

#include "sim/cluster.h"

namespace tessera::sim {

class CrashBudget {
 public:
  // The cluster must be whole. Damage, which no status shows, takes one of the m.
  explicit CrashBudget(Cluster& cluster, bool has_damage = false)
      : cluster_(cluster), most_(cluster.layout.spec.geometry.m - (has_damage ? 1 : 0)) {}

  // The servers that may now crash together: this one, maybe with others of its rack. Or none.
  std::vector<ServerProcess*> spend(ServerProcess& server);
  // Whether `ok-to-stop` clears this server, whatever has crashed before. Stopping it then spends all that is
  // left.
  Task<bool> spend_if_cleared(ServerProcess& server);
  void note(const View& view);
  Task<> renew_if_whole();

 private:
  struct Debt {
    std::map<uint32_t, uint32_t> crashes;  // By group.
    uint32_t least = 0;                    // What counts as spent in every group.
    bool crowded = false;
    bool short_of_votes = false;
    std::set<std::string> hurt_racks;
  };

  std::vector<ShardId> shards_hurt_by(const std::vector<ServerProcess*>& victims) const;

  Cluster& cluster_;
  uint32_t most_;
  std::map<ShardId, Debt> debts_;  // By shard.
  uint64_t changes_ = 0;
  uint64_t crashes_ = 0;
};

}  // namespace tessera::sim
