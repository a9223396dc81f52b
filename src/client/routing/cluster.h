// A client's picture of the whole cluster. It finds the shards' views on the servers, and keeps them new.
#pragma once

#include <set>

#include "client/routing/hints.h"
#include "client/routing/loss_marks.h"
#include "client/routing/owners.h"
#include "client/routing/shard.h"
#include "client/routing/timekeeping.h"
#include "client/routing/upkeep.h"
#include "client/store.h"
#include "remote/cluster_choice.h"
#include "remote/laggards.h"
#include "remote/roster.h"

namespace tessera {

class Cluster {
 public:
  Cluster(Env& env, ClientSettings settings);

  // Ends when every shard has a view and most servers have answered, or when no more can be
  // learned. While servers answer that hold no cluster yet, it keeps asking until its timeout.
  Task<Verdict> open();
  // Asks every server, and yields those that answered.
  Task<std::set<std::string>> ask_everyone();
  // The same in the background, unless it was done lately. Servers that no keeper visits may have been given
  // up, and only their successors know.
  void look_everywhere();
  // Asks one of the shard's servers, in the background and not too often. Returns when it may ask next.
  Time look_for_views(const Shard& troubled, const std::string* informant = nullptr);
  // Call this every 25 ms or so while requests are in flight. If a server has owed a reply for a while, it
  // looks for views, and may begin to read around that server.
  void look_if_stalled();
  bool avoids(const Peer& peer) const { return laggards_.avoids(peer); }
  // Hangs up on a server that a shard holds to be down, unless it answers and has a watched copy.
  void drop(const std::shared_ptr<Peer>& peer);

  // Call this when requests start, and while they wait.
  void call_every_roll(Time now) { upkeep_.run_if_due(now); }
  Timekeeping& time() { return time_; }

  // What shards share. Each lasts for as long as somebody holds it.
  std::shared_ptr<EpochPoll> poll_of(const Member& member);
  std::shared_ptr<ReplicaSet> replica_set_of(const View& view);
  // Notified when a poll of a server's epochs has ended, whether or not it was answered.
  Signal& polled() { return polled_; }
  // Notified when something has arrived that may let a request use its route.
  Signal& heard() { return heard_; }
  void spawn(Task<> task) { tasks_.spawn(std::move(task)); }

  const ClientSettings& settings() const { return settings_; }
  // Both change when a shard splits.
  uint32_t shards() const { return owners_.shards(); }
  ShardId shard_of(KeyHash hash) const { return owners_.of(hash); }
  const Owners& owners() const { return owners_; }
  // Null if none of its servers has answered.
  Shard* shard(ShardId number) { return shards_[number].get(); }
  Task<> await_missing_shard();
  // Valid once open() has succeeded.
  const Geometry& geometry() const { return geometry_; }
  void leave();

  Env& env() { return env_; }
  Peers& peers() { return peers_; }
  Hints& hints() { return hints_; }
  // Two copies of one process image must not draw the same write ids and nonces, so every new connection
  // brings a new seed.
  Random& random() {
    if (seeded_at_ != peers_.sender().connections_opened()) {
      seeded_at_ = peers_.sender().connections_opened();
      random_ = Random(env_.random());
    }
    return random_;
  }
  // False if the key is not archived, by a view that is not known to be old.
  bool may_archive(KeyHash hash, Bytes key);
  // It is 0 unless some shard cannot read all its keys, and then changes with each view of such a shard.
  uint64_t trouble() const { return trouble_; }
  // Call it before open().
  void report_views_to(LossMarks& losses) { losses_ = &losses; }
  tessera_stats& stats() { return stats_; }
  Moment moment() { return {env_.now(), ++moments_}; }

  // With many requests in flight, each step of them all should share its messages. With few, each should
  // take the fewest round trips.
  bool batching() const { return std::cmp_greater(jobs_, settings_.most_lone_rows); }
  // The same with one more.
  bool would_batch() const { return std::cmp_greater_equal(jobs_, settings_.most_lone_rows); }
  // Whether it batches, or else the requests in flight are the last few of such a batch.
  bool in_batch() { return peers_.sender().lockstep > 0ms; }
  bool has_jobs() const { return jobs_ > 0; }
  void count_jobs(int change) {
    jobs_ += change;
    // The last few of a batch stay in step too.
    if (batching() || jobs_ == 0) peers_.sender().lockstep = batching() ? longest_step_ : 0ms;
  }
  // How long a batch's next step waits for the last replies of this one.
  void set_longest_step(Duration time) { longest_step_ = time; }
  // Whether the owner has just left requests unpolled for long, and so is likely to do that again.
  bool is_neglected(Time now) const { return now < neglected_until_; }
  void set_neglected_until(Time time) { neglected_until_ = time; }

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
  Task<> hang_up_if_it_stalls(std::shared_ptr<Peer> peer);
  void choose_cluster(bool heard_all);
  void adopt(std::vector<View> views);
  bool can_do_without(const Peer& peer) const;
  Task<> catch_up_with_voters(Time deadline);
  bool ask_further(std::set<std::string>& asked, size_t most);
  Verdict explain() const;
  void flush_links();

  Env& env_;
  ClientSettings settings_;
  Random random_;
  uint64_t seeded_at_ = 0;
  Peers peers_;
  Hints hints_;
  LossMarks* losses_ = nullptr;
  tessera_stats stats_{};
  uint64_t moments_ = 0;
  uint64_t trouble_ = 0;
  int jobs_ = 0;
  Duration longest_step_ = 5ms;
  Time neglected_until_ = Time::min();

  Signal polled_{env_};
  Signal heard_{env_};
  std::map<std::tuple<std::string, uint64_t, uint64_t>, std::weak_ptr<EpochPoll>> polls_;

  ClusterChoice choice_{settings_.servers, settings_.cluster_id};
  RegionHeader header_;  // Zero until the choice is made. It never changes after that.
  Geometry geometry_;
  std::vector<std::unique_ptr<Shard>> shards_;
  Owners owners_;
  Roster roster_{env_, settings_.servers, settings_.reread_servers};
  std::map<uint32_t, Lookout> lookouts_;  // By group.
  Lookout for_missing_shards_;
  Time next_search_ = Time::min();
  Duration last_answer_took_{0};
  std::set<std::string> asking_;
  std::set<std::string> answering_;
  struct Problem {
    tessera_status status = TESSERA_OK;
    std::string message;
    LinkFault fault = LinkFault::kNone;
  };
  std::map<std::string, Problem> problems_;  // Why each of these servers gave no view when it was last asked.
  Signal answered_;
  Laggards laggards_{env_, peers_, [this](const Peer& peer) { return can_do_without(peer); }};
  Timekeeping time_{*this, peers_};
  Upkeep upkeep_{*this};
  Scope tasks_;
};

}  // namespace tessera
