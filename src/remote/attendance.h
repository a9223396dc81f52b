// Tells whether a server's memory can be believed before a keeper has looked at it.
//
// If most of a group goes back to a snapshot, only the keepers know better. So they keep writing the time to
// each server that has not gone back, which is called its stamp. A server that wakes with an old stamp was
// paused, was restored, or has no keeper. Nothing in it tells which, so a reader waits for the next stamp,
// and goes on without one only after any keeper would have come. See keeper/membership/attendant.h.
#pragma once

#include "format/directory.h"
#include "verbs/link.h"

namespace tessera {

constexpr Duration kBetweenStamps = 500ms;
// A keeper that cannot connect in this time dials again.
constexpr Duration kStampingPatience = 1s;
constexpr Duration kWaitForAKeeper = 2s;
static_assert(kBetweenStamps + kStampingPatience < kWaitForAKeeper);

inline Word stamp_at(int64_t cluster_ms) { return with_word_check({static_cast<uint64_t>(cluster_ms), 0}); }

// One reader's judgement of one server. Give it the readings in the order in which they were sent.
class Attendance {
 public:
  struct Reading {
    Time sent;
    int64_t own_ms = 0;  // This machine's Unix time then.
    int64_t server_ms = 0;
    Word stamp;

    // Read the server's life behind this, because a new life is stamped too.
    void send(Env& env, Round& round, Link& link, const Directory& directory);
  };

  enum class Belief : uint8_t {
    kNone,
    kAsOfTheLast,  // The memory is at least as new as it was when the reading before this one was sent.
    kAsOfThis,
  };

  // A server that no keeper visits may also have been given up. So the wait for a keeper ends only once the
  // reader has asked the other servers for later views. It last began to do that at `searched_at`.
  Belief judge(const Reading& reading, Time now, Time searched_at = Time::max());
  // For how long the present stamp has been known to be old.
  Duration waited(Time now) const { return now - old_since_.value_or(now); }

 private:
  // How far a stamp is behind the two clocks. Both count, since a restore can put the server's clock back.
  struct Ages {
    Duration own{0};
    Duration server{0};
  };

  void learn_of_a_wrong_clock(Ages before, Ages now);

  int64_t stamp_ms_ = 0;
  Ages ages_;  // In the last reading.
  std::optional<Time> last_sent_;
  std::optional<Time> believed_as_of_;
  std::optional<Time> old_since_;  // When the present stamp was first found to be old.
  Ages usual_;                     // Of a new stamp. They are zero unless a clock is wrong.
};

}  // namespace tessera
