// A clock that leaves out the time for which its thread did not run.
#pragma once

#include "verbs/env.h"

namespace tessera {

// A process that was paused or starved has not heard the replies that wait in its sockets. Silence that is
// measured on this clock is therefore the peer's, and not the process's own.
class AwakeClock {
 public:
  explicit AwakeClock(Env& env) : env_(env), ticked_at_(env.now()) {}

  // The owner calls this about every `interval`. A longer gap counts as two intervals at most.
  void tick(Duration interval) {
    awake_ += std::min(env_.now() - std::exchange(ticked_at_, env_.now()), 2 * interval);
  }
  // As of the last tick.
  Duration now() const { return awake_; }

 private:
  Env& env_;
  Time ticked_at_;
  Duration awake_{0};
};

// Returns the time to the next multiple of `interval`. Tasks that sleep for it share their wake-ups.
inline Duration until_next(Env& env, Duration interval) {
  return interval - (env.now().time_since_epoch() % interval);
}

}  // namespace tessera
