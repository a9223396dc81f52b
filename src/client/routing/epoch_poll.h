// What one server last showed of every shard's epoch. One READ covers them all, and all shards share it.
#pragma once

#include "client/routing/moment.h"
#include "format/directory.h"
#include "format/view.h"
#include "remote/attendance.h"
#include "remote/peers.h"

namespace tessera {

class Cluster;

// What a request wants of a shard. While no keeper stamps the servers, only reading can go on.
enum class Use : uint8_t { kRead, kWrite };

class EpochPoll : public std::enable_shared_from_this<EpochPoll> {
 public:
  // The poll of a voter also reads the server's stamp, and counts only if that allows.
  EpochPoll(Cluster& cluster, std::shared_ptr<Peer> peer, uint64_t life, bool of_voter);

  // Sends the READ, unless one is under way that will serve a request that began at `begin` for `lease`.
  void ask(Moment begin, Duration lease, Duration patience);
  bool is_asking(Moment begin, Duration lease) const { return covers(asking_, begin, lease); }

  // When the latest READ that counts was sent.
  Moment sent(Use use = Use::kRead) const { return use == Use::kRead ? sent_ : stamped_; }
  // Whether that READ was made on this connection.
  bool was_on(const Link& link) const { return believed_on_.lock().get() == &link; }
  // When the first READ was sent of those that have followed each other too closely for a restore.
  Moment watched_since() const { return watched_since_; }
  uint16_t lapses() const { return lapses_; }
  // Whether the last answer gave no proof of a keeper.
  bool lacks_a_keeper() const { return lacks_a_keeper_; }
  // Whether it showed a new stamp, which cannot count yet. The poll then repeats itself. See SignOfLife.
  bool awaits_sign_of_life() const { return awaits_sign_ && is_connected(); }
  // Null if the client had not heard of that shard by then.
  const Signs* signs(ShardId shard) const { return shard < signs_.size() ? &signs_[shard] : nullptr; }
  bool is_connected() const { return peer_->current() != nullptr && peer_->current()->open(); }
  const std::string& address() const { return peer_->address(); }

 private:
  static Task<> read(std::shared_ptr<EpochPoll> self, Duration patience);
  // Not if the server has gone back, which this client may know while the stamp is still new.
  bool is_current(ProgressWord progress);
  // Returns as of when the answer to the READ that was sent at `sent` counts, if at all.
  Moment judge(const Attendance::Reading& reading, const std::shared_ptr<Link>& link, Moment sent);
  static Task<> await_sign_of_life(std::shared_ptr<EpochPoll> self);

  Cluster& cluster_;
  std::shared_ptr<Peer> peer_;
  uint64_t life_;
  uint64_t count_ = 0;  // The highest progress that the server has shown.
  Moment sent_;
  Moment stamped_;
  Moment watched_since_;
  Moment asking_;
  Moment answered_;  // When the latest READ that was answered was sent.
  std::vector<Signs> signs_;
  bool of_voter_;
  std::weak_ptr<Link> answered_on_;
  std::weak_ptr<Link> believed_on_;
  uint16_t lapses_ = 0;
  uint16_t lapses_watched_ = 0;  // Since it last lost sight of the server.
  bool lacks_a_keeper_ = false;
  bool awaits_sign_ = false;
  bool repeats_ = false;
  Attendance attendance_;
  SignOfLife sign_of_life_;
};

}  // namespace tessera
