// A client's picture of the whole cluster. It finds the shards' views on the servers, and keeps them new.
#pragma once

#include <set>

#include "store/hints.h"
#include "store/index_copy.h"
#include "store/shard.h"
#include "store/store.h"

namespace tessera {

class Cluster {
 public:
  Cluster(Env& env, ClientSettings settings);

  // Ends when every shard has a view, or when no more can be learned.
  Task<Verdict> open();
  // Asks every server, and yields those that answered.
  Task<std::set<std::string>> ask_everyone();
  // Asks one of the shard's servers, in the background and not too often. Returns when it may ask next.
  Time look_for_views(const Shard& troubled);
  // Does so if a server has owed a reply for a while.
  void look_if_stalled();
  // Hangs up on a server that a shard holds to be down, unless it answers and is the home of another.
  void drop(Peer& peer, const Shard& from);

  const ClientSettings& settings() const { return settings_; }
  // Null if none of its servers has answered.
  Shard* shard(uint32_t number) { return shards_[number].get(); }
  Task<> await_missing_shard();
  // Valid once open() has succeeded.
  const Geometry& geometry() const { return geometry_; }
  void leave();

  Env& env() { return env_; }
  Peers& peers() { return peers_; }
  Hints& hints() { return hints_; }
  IndexCopy& index_copy() { return index_copy_; }
  Random& random() { return random_; }
  tessera_stats& stats() { return stats_; }
  Moment moment() { return {env_.now(), ++moments_}; }

  // With many requests in flight, each step of them all should share its messages. With few, each should
  // take the fewest round trips.
  bool batching() const { return jobs_ > 8; }
  void count_jobs(int change) {
    jobs_ += change;
    // The last few of a batch stay in step too.
    if (batching() || jobs_ == 0) peers_.dialing().lockstep = batching() ? 5ms : 0ms;
  }

 private:
  // One answer tells of all the shards of a group, and nothing of other groups.
  struct Lookout {
    Time troubled_since;
    Time wanted_at;
    Time looked_at;
    Time next_look;
  };
  bool may_look(Lookout& lookout, bool news);
  const Member* pick_informant(const View& view);
  void start_asking(const std::string& address);
  Task<> ask(std::string address);
  Task<> hang_up_if_it_stalls(Peer& peer);
  void adopt(View view);
  Verdict explain() const;

  Env& env_;
  ClientSettings settings_;
  Random random_;
  Peers peers_;
  Hints hints_;
  tessera_stats stats_{};
  uint64_t moments_ = 0;
  int jobs_ = 0;

  RegionHeader header_;
  Geometry geometry_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::vector<std::string> addresses_;
  std::optional<uint64_t> last_serial_;  // Of a spec whose servers are all among those.
  size_t next_address_ = 0;
  std::map<uint32_t, Lookout> lookouts_;  // By group.
  Lookout for_missing_shards_;
  Duration last_answer_took_{0};
  std::set<std::string> asking_;
  std::set<std::string> answering_;
  std::map<std::string, Verdict> problems_;
  Signal answered_;
  IndexCopy index_copy_{settings_.index_copy_bytes};
  Scope tasks_;
};

}  // namespace tessera
