// A thread to which a shard's own thread gives errands: reading, checking, coding and sending records. It has
// its own connection to each of the shard's servers. Slots, their lock and the tables stay with the shard.
#pragma once

#include "keeper/crew_list.h"
#include "keeper/keeper.h"
#include "keeper/shard_owner.h"

namespace tessera {

// On a hand it gets a stand-in for the shard's owner, which has the view and the servers, and on which
// commits, counts and notes have no effect. It may use whatever else its caller does not share with other
// jobs.
using Errand = std::function<Task<bool>(ShardOwner&)>;

class Hand {
 public:
  // `lists` has, by member, what this hand and its fellows have written there.
  Hand(ShardOwner& owner, KeeperHost& host, std::map<uint32_t, CrewList>& lists, size_t place);
  ~Hand();

  // One at a time. Once it has ended, no verb of it can land behind a later one of the owner. It yields false
  // too if the hand has failed, which it does for good if any server does.
  Task<bool> run(Errand errand);
  // These two hold only between errands.
  bool failed() const { return !thread_; }
  Duration cpu_time() { return thread_ ? thread_->cpu_time() : 0s; }

 private:
  struct Desk;
  class StandIn;
  struct Server {
    uint32_t member;
    uint64_t owners_connection;
    uint64_t connection = 0;
  };

  Link* owners_link(const Server& server);
  Task<bool> enlist();
  Task<bool> hand_over(Errand errand);
  Task<bool> follow_up();
  Task<> cut_connections();

  ShardOwner& owner_;
  KeeperHost& host_;
  std::map<uint32_t, CrewList>& lists_;
  size_t place_;
  std::vector<Server> servers_;
  std::unique_ptr<Desk> desk_;
  std::unique_ptr<KeeperHost::Running> thread_;
};

// Without a hand, the owner's thread runs the errand.
inline Task<bool> run_on(Hand* hand, ShardOwner& owner, Errand errand) {
  if (hand != nullptr) co_return co_await hand->run(std::move(errand));
  co_return co_await errand(owner);
}

}  // namespace tessera
