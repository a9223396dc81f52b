// Follows every shard of a cluster, on several threads, and makes restore points across them all.
#pragma once

#include <thread>

#include "backup/connection.h"
#include "follower/follower.h"

namespace tessera::backup {

// Several processes can share a backup. Each follows every `count`th shard, and the first makes the cuts.
struct Part {
  uint32_t index = 0;
  uint32_t count = 1;

  ShardId shard(size_t place) const { return ShardId{index + (static_cast<uint32_t>(place) * count)}; }
};

class Recorder {
 public:
  using Stage = Follower::Standing::Stage;

  // `saved` is by shard, and may be short. Threads call `sink` at once, but only during the calls below.
  Recorder(Connection& connection, unsigned threads, std::vector<Holdings> saved, const Sink& sink,
           Part part = {});
  ~Recorder();

  // Advances every follower at least once, after the shortest of their rests.
  void advance(Duration longest_rest = Follower::kLongestRest);
  // Of the part's shards.
  const std::vector<Follower::Standing>& standings() const { return standings_; }
  uint64_t total(uint64_t Follower::Standing::* count) const;
  uint64_t saved_keys() const { return total(&Follower::Standing::saved_keys); }
  uint64_t unreadable_keys() const { return total(&Follower::Standing::unreadable_keys); }
  // Names a shard that is not at kFollowing, and says why. Empty if all are.
  std::optional<std::string> find_laggard() const;

  // Tries to bring the backup to one instant. It leaves out the shards that are not at kFollowing.
  std::optional<Point> cut();
  // Tries the same with the last cut that another process has made, unless it has that one. Every shard
  // must be at kFollowing.
  std::optional<Point> join_cut();
  // Tries to save every write that was acknowledged before this call, and maybe later ones. It makes no
  // writer wait. Every shard must be at kFollowing.
  bool catch_up();

 private:
  struct Worker;
  using Step = std::function<Task<>(Follower&, Follower::Standing&)>;

  bool save_up_to(Cut cut, Task<bool> (Follower::*save)(Cut));
  Point point_of(Cut cut) const;
  // Runs a step for every follower, each on its thread, and waits for them all.
  void on_every_follower(const Step& step);

  Connection& connection_;
  Part part_;
  ClockWord joined_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<Follower::Standing> standings_;
  Time advanced_at_;
  Time next_cut_at_;
};

}  // namespace tessera::backup
