// Decides when a client looks at what it watches. A message costs far more than a look, so all looks of one
// interval go together, and they go early if the client is sending something else.
#pragma once

#include <map>

#include "verbs/env.h"

namespace tessera {

class Pacer {
 public:
  explicit Pacer(Env& env) : env_(env) {}

  // It ends within the interval.
  Signal::Wait next(Duration interval);
  // Ends those waits now.
  void hurry(Duration interval);
  // Call it before a request of the user's starts. It ends the waits that are half over.
  void offer_ride() {
    if (!beats_.empty() && !has_offered_.armed()) ride();
  }

 private:
  struct Beat {
    Beat(Pacer& pacer, Duration interval)
        : due(pacer.env_.now() + interval),
          signal(pacer.env_),
          timer(pacer.env_, [&pacer, interval] { pacer.hurry(interval); }) {
      timer.at(due);
    }

    Time due;
    Signal signal;
    Timer timer;
  };

  void ride();

  Env& env_;
  std::map<Duration, Beat> beats_;
  Timer has_offered_{env_, [] {}};  // In this turn.
};

}  // namespace tessera
