// What one server last showed of every shard's epoch. One READ covers them all, and all shards share it.
#pragma once

#include "client/routing/moment.h"
#include "format/directory.h"
#include "remote/attendance.h"
#include "remote/peers.h"
#include "remote/progress.h"

namespace tessera {

class Cluster;

constexpr Duration kRenewAfter = Duration(kViewLease) / 2;
// How long a READ that is not yet urgent waits for a message to ride on: two of a game's ticks.
constexpr Duration kRenewalPatience = 110ms;

class EpochPoll : public std::enable_shared_from_this<EpochPoll> {
 public:
  // The poll of a voter also reads the server's witness words, and counts only if its stamp allows.
  EpochPoll(Cluster& cluster, std::shared_ptr<Peer> peer, uint64_t life, bool of_voter);

  // Sends the READ, unless one is under way that will serve a request that began at `begin` for `lease`.
  void ask(Moment begin, Duration lease, Duration patience);
  bool is_asking(Moment begin, Duration lease) const { return covers(asking_, begin, lease); }

  // When the latest READ that counts was sent.
  Moment sent() const { return sent_; }
  const Signs& signs(ShardId shard) const { return signs_[shard]; }
  bool is_connected() const { return peer_->current() != nullptr && peer_->current()->open(); }
  const std::string& address() const { return peer_->address(); }

  const WitnessTable& witnesses() const { return witnesses_; }
  // Stores the words on the server, unless it has higher ones.
  Task<> tell(std::vector<WitnessWord> words, WitnessedServers members);

 private:
  static Task<> read(std::shared_ptr<EpochPoll> self, Duration patience);

  Cluster& cluster_;
  std::shared_ptr<Peer> peer_;
  uint64_t life_;
  Moment sent_;
  Moment asking_;
  Moment answered_;  // When the latest READ that was answered was sent.
  std::vector<Signs> signs_;
  bool of_voter_;
  WitnessTable witnesses_;
  Attendance attendance_;
};

}  // namespace tessera
