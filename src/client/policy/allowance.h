// The rule of admission: a client that has fallen behind holds no more than it has lately finished in the
// wanted time. Each shard has one allowance for gets, and one for writes. Nothing that is safe or unsafe
// depends on it.
//
// It measures in laps. A lap ends when as many requests have ended as were held at its start, so it lasts
// about as long as a request waits, and a few slow ones do not count. A pause makes one slow lap. Overload
// makes two in a row, and only that sets a limit. journal/one-admission.md has the reasons for the figures.
#pragma once

#include "verbs/env.h"

namespace tessera {

struct Holding {
  uint64_t held = 0;
  uint64_t ended = 0;  // So far.
};

class Allowance {
 public:
  struct Terms {
    Duration wanted;  // How long a request should wait.
    uint64_t spare;   // So many may be held beyond that. It shrinks while laps are very long.
    // Without that, requests wait for something that no limit would hurry, such as a lost key or a rival.
    bool replies_are_late = true;
    // Signs that a slow lap is no pause, so that no second one is needed.
    bool has_queue = false;  // At a server that the requests need, and that goes on answering.
    bool others_are_overloaded = false;
    // No reply is late then, since none comes. But that is no reason to widen a limit.
    bool home_is_silent = false;
  };

  // Whether it may refuse anything. This is cheaper to ask than the next three.
  bool is_wary() const { return limit_ != kNoLimit; }
  bool has_limit(Time now) const { return is_wary() && !has_lapsed(now); }
  bool refuses(Time now, uint64_t held) const { return held >= limit_ && has_limit(now); }
  // The opposite, for a request that has really come.
  bool admits(Time now, uint64_t held);
  // Whether it has ended nothing for so long, although it holds requests.
  bool has_stood_for(Duration time, Time now) const { return due_ > 0 && now - moved_at_ >= time; }
  // Otherwise a limit comes only from freeze().
  bool is_overloaded() const { return laps_behind_ == kLapsOfOverload; }
  // When it last found overload.
  Time overloaded_at() const { return is_overloaded() ? behind_at_ : Time::min(); }
  // Whether a look can change anything while nothing is held.
  bool is_in_a_lap() const { return due_ > 0; }

  // Call it as requests start, often while they run, and when the last has ended. Returns whether any has
  // ended since the last call.
  bool look(Time now, Holding holding, const Terms& terms);
  // The client itself has stalled. That proves no overload, so this only keeps the backlog from growing.
  void freeze(Time now, uint64_t spare);
  // The shard has been paused, so the present lap and the one before say nothing about its load.
  void excuse();

 private:
  static constexpr uint64_t kNoLimit = ~uint64_t{0};
  static constexpr int kLapsOfOverload = 2;

  bool has_lapsed(Time now) const;
  bool waits_for_servers(const Terms& terms) const;
  void judge_lap(Time now, uint64_t held, const Terms& terms, bool is_no_pause);
  void note_quick_lap(Time now, uint64_t fitting, const Terms& terms);

  uint64_t limit_ = kNoLimit;
  int laps_behind_ = 0;
  bool is_excused_ = false;
  uint64_t due_ = 0;  // What was held as the lap began.
  uint64_t ended_before_ = 0;
  uint64_t ended_ = 0;
  Time began_;
  Time moved_at_;
  Time behind_at_ = Time::min();
  Time refused_at_ = Time::min();
  Time widened_at_ = Time::min();
};

}  // namespace tessera
