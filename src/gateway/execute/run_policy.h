// How many runs the gateway's connections may have in the store. Runs that want the same keys hold each other
// up, and are then slower than single writes. Only speed rests on this. See journal/gateway-runs.md.
#pragma once

#include <atomic>
#include <mutex>

#include "verbs/env.h"

namespace tessera::gateway {

// Any thread may use it.
class RunPolicy {
 public:
  bool may_begin(Time now) const { return now >= paused_until_.load() && under_way_ < room_; }
  void note_begun() { ++under_way_; }
  // Its commands would have taken as long as so many `steps`, which are single writes.
  void note_end(bool is_applied, size_t steps, Duration took, Time now);
  void note_single_write(Duration took);

  uint64_t applied() const { return applied_; }
  uint64_t refused() const { return refused_; }

 private:
  std::mutex mutex_;
  std::atomic<Time> paused_until_;
  std::atomic<size_t> under_way_ = 0;
  std::atomic<size_t> room_ = 1024;
  Time shrunk_at_;
  std::atomic<Duration> single_write_{1ms};  // A moving average.
  std::atomic<uint64_t> applied_ = 0;
  std::atomic<uint64_t> refused_ = 0;
};

}  // namespace tessera::gateway
