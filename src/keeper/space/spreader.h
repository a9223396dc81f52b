// Raises the cluster's `homes` setting when a shard's home has too much load, or when the copies on so few
// servers take room that its data will soon need. The capacity stays the same.
//
// Each further home costs every client about three more messages a batch, so load that passes does not count.
#pragma once

#include "keeper/shard_term.h"
#include "keeper/space/budget.h"

namespace tessera {

// The setting to try after that one. It doubles, because each change moves most shards.
uint32_t next_homes(const View& view, uint32_t homes);

class Spreader {
 public:
  Spreader(ShardTerm& owner, Budget& budget);

  bool due() const;
  Task<bool> spread();
  // Only etcd can change the spec. While it is down, a shard that needs the room goes by the setting that it
  // would have stored. Otherwise this is 0.
  uint32_t homes_without_etcd() const;

 private:
  bool could_shed_load() const;
  Task<std::optional<wire::Load>> ask_for_load(Member home);
  Task<bool> link_is_full(Member home);
  Task<> watch_home();
  uint32_t homes_with_room(uint32_t least) const;
  uint32_t homes_wanted() const;

  ShardTerm& owner_;
  Budget& budget_;
  Duration distance_ = RecentMinimum::kUnknown;  // The quickest that this home has ever answered.
  int busy_spans_ = 0;                           // In a row.
  uint32_t busy_with_homes_ = 0;
  Time next_try_;
  Scope tasks_;
};

}  // namespace tessera
