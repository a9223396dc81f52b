// Whether a thread's connections may make one transaction of a run of pipelined commands. That is far quicker
// than one command at a time, unless others want the same keys. Only speed rests on this. See
// journal/gateway-order.md.
#pragma once

#include <algorithm>

#include "verbs/env.h"

namespace tessera::gateway {

class RunPolicy {
 public:
  bool allows(Time now) const { return now >= paused_until_; }

  void note_lone_write(Duration took) { lone_write_ += (std::min(took, 2 * lone_write_) - lone_write_) / 8; }
  void note_run(size_t keys, Duration took, Time now) {
    if (took > lone_write_ * static_cast<int64_t>(keys))
      pause(std::min(kPauseFactor * took, kLongestPause), now);
  }
  // A run has failed, or has had to be taken apart.
  void note_failure(Time now) { pause(kLongestPause, now); }

 private:
  // Runs that do not pay take about a twentieth of the time.
  static constexpr int kPauseFactor = 20;
  static constexpr Duration kLongestPause = 5s;

  void pause(Duration time, Time now) { paused_until_ = std::max(paused_until_, now + time); }

  Duration lone_write_ = 500us;  // A moving average.
  Time paused_until_;
};

}  // namespace tessera::gateway
