// The servers that hold the copies of a shard, as a client talks to them. Shards with the same servers share
// one of these.
//
// A server whose machine has been put back to a snapshot must answer nobody. So a route never dials. It gets
// its connections from here, and only once the servers have been compared with each other on those very
// connections. See remote/progress.h.
//
// The shard's other voters are witnesses too, for when all of these servers have gone back or are out of
// reach.
#pragma once

#include "client/routing/epoch_poll.h"
#include "format/view.h"
#include "remote/progress.h"

namespace tessera {

class ReplicaSet : public std::enable_shared_from_this<ReplicaSet> {
 public:
  struct Server {
    uint64_t incarnation = 0;
    ProgressWord progress;
    std::shared_ptr<Peer> dialer;
    std::shared_ptr<Peer> vetted;       // It has the dialer's connection, once that has passed a comparison.
    std::shared_ptr<EpochPoll> epochs;  // Read through `vetted`.
  };

  ReplicaSet(Cluster& cluster, const View& view);

  // Whether these are exactly the servers of that view's copies.
  bool suits(const View& view) const;
  const Server& server(const Member& member) const;
  // Takes the members and the voters from a view that it suits.
  void follow(const View& view);
  // Whether one of the servers has refused a connection.
  bool is_refused() const;

  // When the last comparison that passed began, or never if one of its connections has failed since.
  Moment compared() const;
  // Whether a voter has shown a count that the last comparison did not reach. Usually it is only newer.
  bool is_contested() const;
  // Starts a comparison, unless one is under way.
  void compare(Duration patience);
  // Makes the servers' progress show that somebody has written, a few times a second at most.
  void note_write();
  // Cuts short the pauses of that work, for a client that is about to exit. Returns whether any is left.
  bool hurry();
  // Gives up memory that a failed connection owned: cuts that connection from the next one, and then sends
  // the CAS. A failover of one shard cuts its writers, whose chunks in every other shard would otherwise stay
  // open until those shards' keepers lost patience.
  void swap_after_cut(const Link& failed, RegionOffset address, Word expected, Word desired);

 private:
  struct Leftover {
    uint64_t incarnation;
    uint64_t connection;
    RegionOffset address;
    Word expected;
    Word desired;
  };

  static Task<> swap_leftovers(std::shared_ptr<ReplicaSet> self);
  uint64_t witnessed(const Server& server) const;
  ProgressCheck new_check();
  bool accept(const ProgressCheck& check, Moment began);
  static Task<> run_comparison(std::shared_ptr<ReplicaSet> self, Duration patience);
  static Task<> keep_raising(std::shared_ptr<ReplicaSet> self);
  static Task<> keep_telling(std::shared_ptr<ReplicaSet> self);
  static Task<> tell(std::shared_ptr<ReplicaSet> self, std::shared_ptr<EpochPoll> voter);

  Cluster& cluster_;
  std::vector<Server> servers_;
  Moment compared_;
  bool comparing_ = false;
  bool written_ = false;  // Since the last raise began.
  bool raising_ = false;
  std::optional<Time> raised_at_;
  std::vector<std::shared_ptr<EpochPoll>> voters_;  // Those that have no copy.
  std::vector<WitnessWord> untold_;                 // What they have yet to hear.
  WitnessedServers members_;
  bool telling_ = false;
  uint32_t tells_in_flight_ = 0;
  Signal hurried_;
  std::vector<Leftover> leftovers_;
  Timer leftovers_timer_;
};

}  // namespace tessera
