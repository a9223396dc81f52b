// Works out how long each client should leave between two chunks, so that together they fill the log as fast
// as it is folded. All clients get the same figure, which is what makes their shares equal.
#pragma once

#include "verbs/env.h"

namespace tessera {

class Pacer {
 public:
  // `backlog` is the share of the log's room that waits to be folded. Only what a fold leaves behind shows
  // that folding is too slow: before one, records are left to age.
  void observe(Time now, double backlog, bool after_fold);
  uint64_t pace_us() const;

 private:
  Time observed_at_;
  double level_ = 0;  // Doublings of the least pace: the sum of past errors,
  double boost_ = 0;  // and the present one.
};

}  // namespace tessera
