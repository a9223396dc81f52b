// Keeps a client in touch with the servers beside its requests, so that a request only has to test that its
// route has not expired.
//
// While there are requests, it reads the stamp, the clock and the epochs of each voter and each copy once a
// second, in all groups. So the time is at hand when a request needs it, and a client that is busy with one
// group need not wait for a keeper when it turns to another. See remote/attendance.h.
#pragma once

#include <map>
#include <set>

#include "client/routing/epoch_poll.h"

namespace tessera {

// Whether the member has a copy that a client keeps in view. If all copies are down, the keeper may be the
// one that is cut off, and will then need a client's word that the copy has not gone back.
bool is_watched(const View& view, const Member& member);

class Upkeep {
 public:
  explicit Upkeep(Cluster& cluster) : cluster_(cluster) {}

  // Takes the views of all the shards that have one.
  void follow(const std::vector<const View*>& views);
  // Call this when requests start, and while they wait.
  void run_if_due(Time now) {
    if (now >= next_run_) run();
  }
  // For a request that lacks a descriptor. It hangs up on the groups that no request uses.
  void give_up_unused(Time now);

 private:
  void run();
  std::set<std::string> servers_in_use(Time now) const;
  void free_descriptors(Time now);

  Cluster& cluster_;
  std::map<uint64_t, std::shared_ptr<EpochPoll>> polls_;  // By incarnation.
  Time next_run_ = Time::min();
  uint32_t runs_ = 0;
  Time frugal_until_ = Time::min();  // Until then it leaves alone the groups that no request uses.
};

}  // namespace tessera
