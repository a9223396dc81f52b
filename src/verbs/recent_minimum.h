// The least of the times that were noted in this period and in the one before it.
#pragma once

#include <algorithm>
#include <utility>

#include "verbs/env.h"

namespace tessera {

class RecentMinimum {
 public:
  static constexpr Duration kUnknown = 1h;

  explicit RecentMinimum(Duration period) : period_(period) {}

  void note(Time now, Duration time) {
    if (now > period_began_ + period_) {
      period_began_ = now;
      before_ = std::exchange(least_, kUnknown);
    }
    least_ = std::min(least_, time);
  }
  Duration get() const { return std::min(least_, before_); }
  // Whether nothing has been noted for a few periods.
  bool is_stale(Time now) const { return now > period_began_ + (4 * period_); }

 private:
  Duration period_;
  Time period_began_ = Time::min();
  Duration least_ = kUnknown;
  Duration before_ = kUnknown;
};

}  // namespace tessera
