// Decides how much a client may ask of homes that are overloaded. Nothing that is safe or unsafe depends on
// it.
//
// A batch costs the servers about the same number of messages however many requests it holds. So an
// overloaded cluster does the most work if clients send whole batches less often, and hold what comes in
// between. Each client steers the gap between its batches so that a home's queue stays a few milliseconds
// long. Only a client whose gets stay slow all the same, or that has stalled itself, refuses requests,
// beyond a limit on those in flight, which is called its window.
// journal/overload.md has the reasoning behind the figures.
#pragma once

#include "base/random.h"
#include "verbs/env.h"

namespace tessera {

class Throttle {
 public:
  bool is_slowing() const { return gap_ > 0ns; }
  // Returns the time before which no batch should start.
  Time not_before() const { return not_before_; }
  // A batch whose steps fall apart sends more messages, so it waits longer for homes that are known to be
  // late.
  Duration longest_step() const { return is_slowing() ? 40ms : 5ms; }
  // Whether it may refuse anything now. This is cheaper to ask than the next.
  bool is_wary() const { return window_ != kNoWindow; }
  // Whether a client that has so many unfinished requests should refuse another.
  bool refuses(Time now, size_t in_flight) const;
  // When to look next at what the homes owe, while a batch runs.
  Time next_look(Time now) const {
    return now + std::max<Duration>(is_slowing() ? 4ms : 10ms, (now - batch_at_) / 4);
  }

  void note_batch(Time now, size_t operations, size_t in_flight, Random& random);
  // The home that is furthest behind has owed a reply for this much longer than the network explains.
  void note_look(Time now, Duration owed);
  void note_ended() { ++ended_; }
  void note_new_read() { ++reads_; }
  void note_answered_read(Time began) {
    --reads_;
    newest_read_ = std::max(newest_read_, began);
    has_read_ = true;
  }
  // Call it often while requests run, and when the last has ended.
  void check_backlog(Time now, size_t in_flight, uint64_t view_changes);
  // That call is overdue by so much, because the client has not been polled or has had no processor.
  void note_overdue(Time now, Duration overdue);
  void note_idle(Time now);

 private:
  static constexpr size_t kNoWindow = ~size_t{0};

  bool has_window(Time now) const;
  void widen(Time now, size_t window);
  Duration standing_delay(Time now) const;
  void judge(Time now);
  Duration steered_gap(Duration delay, Duration span);

  Duration gap_{0};
  Time batch_at_;
  Time not_before_;
  size_t started_ = 0;  // Since the last gap.

  Duration owed_{0};  // At the last look.
  // These two are of the time since the last judgement. A wait counts only once it is over, since a home
  // that has failed is not overloaded.
  Duration delay_{0};
  size_t ended_ = 0;

  Time judged_at_;
  Duration last_delay_{0};
  Duration late_in_a_row_{0};  // Summed over judgements, without the longest.
  uint32_t prompt_in_a_row_ = 0;

  size_t window_ = kNoWindow;       // The most requests that may be in flight.
  size_t in_flight_ = 0;            // The most, among the latest batches that no check has come between.
  bool checked_ = false;            // Since the last batch.
  size_t reads_ = 0;                // That have not ended.
  Time newest_read_;                // When it began, among those that have ended.
  bool has_read_ = false;           // Since the last check.
  std::optional<Time> slow_since_;  // When the first of an unbroken run of slow reads ended.
  uint64_t view_changes_ = 0;
  Time view_changed_at_;
  std::optional<Time> stalled_at_;  // When the last stall was noted, if no get has been quick since.
  Time window_set_at_;
  Time reached_at_;  // When as many were last in flight as the window allows.
  std::optional<Time> widened_at_;
  std::optional<Time> suspected_at_;  // When a stall set the window, if no get has shown a backlog since.
};

}  // namespace tessera
