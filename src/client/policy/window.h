// Limits the requests that a client has in flight while it is behind, to what it can finish in about a
// quarter of a second. Nothing that is safe or unsafe depends on it.
//
// A client is behind when even its newest answered get is old, or when it has stalled itself. A get that
// waits for one shard shows no backlog, as long as later ones are answered. See journal/one-budget.md.
#pragma once

#include <optional>

#include "verbs/env.h"

namespace tessera {

class RequestWindow {
 public:
  // Whether it may refuse anything now. This is cheaper to ask than the next.
  bool is_wary() const { return limit_ != kNoLimit; }
  // Whether a client that has so many unfinished requests should refuse another.
  bool refuses(Time now, size_t in_flight) const { return in_flight >= limit_ && has_limit(now); }
  bool has_had_limit_since(Time time, Time now) const { return limited_at_ < time && has_limit(now); }
  // The opposite of refuses(), for a request that has really come.
  bool admits(Time now, size_t in_flight);

  void note_batch(size_t in_flight) { most_in_flight_ = std::max(most_in_flight_, in_flight); }
  void note_new_read() { ++reads_; }
  void note_answered_read(Time began) {
    --reads_;
    newest_read_ = std::max(newest_read_, began);
    has_read_ = true;
  }
  // Call it often while requests run, and when the last has ended. Before they begin, they are `held` for up
  // to so long.
  void check(Time now, size_t in_flight, uint64_t view_changes, Duration held = {});
  // That call is overdue by so much, because the client has not been polled or has had no processor.
  void note_overdue(Time now, Duration overdue);

 private:
  static constexpr size_t kNoLimit = ~size_t{0};

  bool has_limit(Time now) const;
  void note_delay(Time now, Duration delay);

  size_t limit_ = kNoLimit;
  bool is_behind_ = false;  // By the latest sign.
  Time limited_at_;
  Time narrowed_at_ = Time::min();
  Time widened_at_ = Time::min();
  Time refused_at_ = Time::min();

  // These two are of the time since the last check that learned anything.
  size_t most_in_flight_ = 0;
  bool has_read_ = false;

  size_t reads_ = 0;  // That have not ended.
  Time newest_read_;  // When it began, among those that have ended.
  uint64_t view_changes_ = 0;
  Time view_changed_at_ = Time::min();
};

}  // namespace tessera
