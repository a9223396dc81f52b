// How a client gets the cluster's time for the requests that need it. See verbs/cluster_clock.h.
//
// The polls of all voters read their clocks, so a busy client usually has the time already. A request that
// needs it and finds none waits here, until most machines agree or its deadline comes.
#pragma once

#include <set>
#include <string>

#include "format/view.h"
#include "remote/peers.h"

namespace tessera {

class Cluster;

class Timekeeping {
 public:
  Timekeeping(Cluster& cluster, Peers& peers) : cluster_(cluster), peers_(peers) {}

  // Tells the clock which servers have a say, from the views of all the shards that have one.
  void follow(const std::vector<const View*>& views);

  // The time at the instant `at`, for a request that began at `begin`, if it is known.
  std::optional<ClusterTime> at(Time begin, Time at) { return peers_.sender().clock().agreed(begin, at); }
  bool is_known(Time begin) { return at(begin, begin).has_value(); }
  // Call it with a home's expiry horizon that was read behind a key of a transaction.
  void note_horizon(Word word);
  // The highest of those. Some client has taken that time to have passed, whatever this one's clock says.
  int64_t horizon_ms() const;
  // Asks every server, unless that was done lately. Returns once one has answered, or after a little while.
  Task<> ask();
  // Returns once the time is known, or no server is left to answer, or at the deadline.
  Task<> ask_once(Time deadline);

 private:
  void start_asking();
  Task<> read_clock(std::string address);

  Cluster& cluster_;
  Peers& peers_;
  Word horizon_;
  std::set<std::string> asking_;
  Time ask_again_at_ = Time::min();
  Signal answered_{peers_.sender().env};
};

}  // namespace tessera
