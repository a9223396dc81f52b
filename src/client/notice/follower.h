// Follows one ring for all of a client's listeners. While any of them waits, it watches the ring's key, reads
// each new entry once, and wakes those for whom that has a message. It keeps the latest entries for them.
#pragma once

#include <deque>
#include <map>

#include "client/notice/ring_entries.h"

namespace tessera {

// How often a client's rings are looked at, for listeners that leave it open. Messages come in bursts and in
// conversations, so the time between looks grows with the time since the last one.
class RingPace {
 public:
  explicit RingPace(NoticeHost& host) : host_(host) {}

  // The client has published, subscribed or got a message.
  void note_activity(Time now);
  Duration interval();

  size_t followed_rings = 0;

 private:
  NoticeHost& host_;
  Time active_at_;
  Duration longest_given_{0};  // Since then.
};

class Follower {
 public:
  struct Seat;
  using Seats = std::multimap<ChannelName, Seat*>;
  // A listener's place in the ring.
  struct Seat {
    ChannelName channel;
    Duration interval{0};
    RingPosition position;
    std::function<void()> wake;  // It must make the seat leave().
    bool is_in_doubt = false;    // The follower could not go on from there.
    std::optional<Seats::iterator> taken;
  };

  Follower(NoticeHost& host, RingPace& pace, uint32_t ring)
      : host_(host), pace_(pace), key_(ring_key(ring)) {}

  Bytes key() const { return key_; }
  // Collects the seat's messages from the entries that it keeps, and moves the seat behind those. Returns
  // false if it lacks some. Otherwise the seat may now sit(), unless the harvest has messages.
  bool serve(Seat& seat, Harvest& harvest);
  // The ring's end has just been read there. Only such a place may begin what the follower keeps: from
  // any other, it could fail unnoticed again and again while other rings end the listens.
  void note_end(RingPosition end);
  // For a seat that has had all that it keeps, and leaves without sitting. It looks at the ring once more.
  void look_beyond(const Seat& seat);
  void sit(Seat& seat);
  // Moves the seat past the entries that have had nothing for it.
  void leave(Seat& seat);
  bool has_heard_since(Time time) const { return heard_at_ + interval_ >= time; }

 private:
  // Whether it has, or is about to read, all entries from there on.
  bool reaches(RingPosition at) const {
    return at.life == first_.life && at.number >= first_.number && (is_following_ || at.number <= next());
  }
  uint64_t next() const { return first_.number + kept_.size(); }
  Duration interval();
  Task<> follow();
  Task<> catch_up();
  void add(Delivery delivery);
  void start_at(RingPosition position);
  void wake_all();

  NoticeHost& host_;
  RingPace& pace_;
  const std::string key_;
  RingPosition first_;  // Of those that it keeps.
  std::deque<Delivery> kept_;
  uint64_t kept_bytes_ = 0;
  tessera_version version_{};  // Of the ring's key, if all its entries have been read.
  Time heard_at_ = Time::min();
  Seats seats_;
  std::map<Duration, size_t> intervals_;  // How many seats have each.
  Duration interval_{0};                  // Of the latest pause.
  bool is_following_ = false;
  Scope task_;
};

}  // namespace tessera
