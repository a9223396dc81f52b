// The time by which a keeper may end the life of a key. A shard's own servers can all be wrong, so this asks
// the whole cluster, exactly as a client does. It has no connections until it is first used.
#pragma once

#include "keeper/shard_owner.h"

namespace tessera {

class MajorityTime {
 public:
  explicit MajorityTime(ShardOwner& owner);
  ~MajorityTime();

  // A Unix time that most machines have reached. If it knows none, a call a little later may.
  std::optional<int64_t> reached_ms();

 private:
  struct Client;
  Task<> ask();

  ShardOwner& owner_;
  std::unique_ptr<Client> client_;
  Time wanted_until_;
  Scope asking_;
};

}  // namespace tessera
