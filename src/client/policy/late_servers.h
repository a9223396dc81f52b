// Keeps one late server from holding up the requests that can do without it. Nothing that is safe or unsafe
// depends on it.
//
// A queue stands while a server goes on answering, but answers nothing promptly. One that has failed answers
// nothing at all, and its requests wait. A server with a standing queue gets fewer and larger messages, and a
// batch's steps do not wait for it. Its blocks are decoded from parity, as far as the rest of its group has
// room for that. journal/one-slow-server.md has the reasoning behind the figures.
#pragma once

#include <map>

#include "client/routing/epoch_poll.h"
#include "remote/peers.h"

namespace tessera {

class Cluster;
class Shard;

class LateServers {
 public:
  explicit LateServers(Cluster& cluster) : cluster_(cluster) {}

  // If so, it needs no look while no request runs.
  bool is_calm() const { return late_.empty() && common_queue_ == 0ns; }
  // How many it found connected.
  size_t servers() const { return servers_; }
  // Whether a queue stands at any server, or many homes have one.
  bool sees_queues() const;
  // Whether a long one stands at many homes, at the shard's own or, for writes, at its standby.
  bool has_long_queue(Shard& shard, Use use, Time now) const;
  // Call it often while requests run, after the replies that have arrived.
  void look(Time now);

 private:
  struct Late {
    Time since;        // When the first of its late messages left.
    Time seen_at;      // When one was last found unanswered.
    Time answered;     // When the last left that it has answered.
    int answers = 0;   // How many looks have found more of them answered.
    Duration owed{0};  // For how long its oldest message has queued.
    bool stands = false;
  };

  static bool is_still_late(Late& late, const Link& link, Time now, Duration excused);
  Duration distance(const Link& link, Time now) const;
  Duration queue_at(const Peer& peer, Time now) const;
  void follow_common_queue(Time now);
  void relieve(Shard& shard, Time now);

  Cluster& cluster_;
  std::map<const Peer*, Late> late_;  // A key may have been freed since the last look.
  size_t servers_ = 0;
  Duration common_queue_{0};      // At the homes of many shards. No one server is to blame for it.
  std::vector<Duration> queues_;  // At each shard's home.
};

}  // namespace tessera
