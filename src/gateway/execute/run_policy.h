// Whether runs pay, as the gateway's connections have found. They do not while the store refuses them, or
// while other clients want their keys. Only speed rests on this. See journal/gateway-runs.md.
#pragma once

#include <atomic>
#include <mutex>

#include "verbs/env.h"

namespace tessera::gateway {

// Any thread may use it.
class RunPolicy {
 public:
  bool allows(Time now) const { return now >= paused_until_.load(std::memory_order_relaxed); }
  // Its commands would have taken as long as so many `steps`, which are single writes.
  void note_run(bool is_applied, size_t steps, Duration took, Time now);
  void note_single_write(Duration took) { average(single_write_, took); }

  Duration usual_write() const { return single_write_.load(std::memory_order_relaxed); }
  Duration usual_run() const { return run_.load(std::memory_order_relaxed); }
  uint64_t applied() const { return applied_; }
  uint64_t failed() const { return failed_; }

 private:
  static void average(std::atomic<Duration>& usual, Duration sample);

  std::mutex mutex_;
  Duration saved_{0};  // By the latest runs.
  std::atomic<Time> paused_until_;
  std::atomic<Duration> single_write_{1ms};
  std::atomic<Duration> run_{4ms};
  std::atomic<uint64_t> applied_ = 0;
  std::atomic<uint64_t> failed_ = 0;
};

}  // namespace tessera::gateway
