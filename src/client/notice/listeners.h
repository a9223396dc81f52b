// Serves TESSERA_LISTEN. All that a subscriber has is its position, which its caller keeps. So a result that
// is dropped, a client that is replaced and a request that fails lose no message.
#pragma once

#include <array>

#include "client/notice/follower.h"

namespace tessera {

// The rings in which the messages of a channel or a pattern lie.
std::vector<uint32_t> rings_for(ChannelName channel);
// Makes those positions the request's result.
void give_positions(Submission& request, std::span<const RingPosition> positions);
bool is_position_for(ChannelKind kind, Bytes position);

class Listeners {
 public:
  explicit Listeners(NoticeHost& host) : host_(host), pace_(host) {}

  Task<> listen(std::unique_ptr<Submission> request, ChannelKind kind, bool at_once);
  // A subscription has just found the ring's end there.
  void note_end(uint32_t ring, RingPosition end) { follower_of(ring).note_end(end); }
  void note_activity(Time now) { pace_.note_activity(now); }

 private:
  class Listener;

  Follower& follower_of(uint32_t ring);

  NoticeHost& host_;
  RingPace pace_;
  std::array<std::optional<Follower>, kRings> followers_;
  // Listeners that read the store for themselves take turns, which bounds the memory that they hold.
  size_t catching_up_ = 0;
  std::deque<Signal*> line_;
};

}  // namespace tessera
