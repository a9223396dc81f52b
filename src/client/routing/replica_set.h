// The servers that hold the copies of a shard, as a client talks to them. Shards with the same servers share
// one of these.
//
// A server whose machine has been put back to a snapshot must answer nobody. So a route never dials. It gets
// its connections from here, and only once the servers have shown their stamps and have been compared with
// each other on those very connections. See remote/attendance.h and remote/progress.h.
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
    std::shared_ptr<EpochPoll> stamps;  // Read through `dialer`.
    std::shared_ptr<Peer> vetted;       // It has the dialer's connection, once that has passed a comparison.
    std::shared_ptr<EpochPoll> epochs;  // Read through `vetted`.
  };

  ReplicaSet(Cluster& cluster, const View& view);

  // Whether these are exactly the servers of that view's copies.
  bool suits(const View& view) const;
  const Server& server(const Member& member) const;
  // Whether one of the servers has refused a connection.
  bool is_refused() const;

  // Whether a comparison has passed, and none of its connections has failed since.
  bool is_vetted() const;
  // The latest moment as of which that comparison holds. It does while the servers stay in view. A stamp
  // cannot replace it, because a keeper that goes back with a server goes on stamping it.
  Moment compared() const;
  // The latest moment as of which all the servers' stamps allow that use.
  Moment stamped(Use use) const;
  // Reads each stamp that does not, for a request that began at `begin`.
  void read_stamps(Use use, Moment begin, Duration lease);
  bool lacks_a_keeper() const;
  // Starts a comparison, unless one is under way or the last holds for a request that began at `begin`.
  void compare(Moment begin, Duration lease);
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
  void accept(const ProgressCheck& check, Moment began);
  static Task<> run_comparison(std::shared_ptr<ReplicaSet> self);

  Cluster& cluster_;
  std::vector<Server> servers_;
  Moment compared_;
  bool comparing_ = false;
  std::vector<Leftover> leftovers_;
  Timer leftovers_timer_;
};

}  // namespace tessera
