// How long a client lets another's transaction keep it waiting, before it takes that one for dead and ends
// it. Safety does not depend on this.
//
// While writes are slow, every transaction would outlast a fixed limit, and they would all end each other. So
// the limit follows the times of this client's own latest writes.
#pragma once

#include <algorithm>
#include <array>

#include "verbs/env.h"

namespace tessera {

class Patience {
 public:
  void note_write(Time began, Time ended) {
    if (ended - noted_at_ > kLongest) times_ = {};
    times_[writes_++ % times_.size()] = ended - began;
    noted_at_ = ended;
  }

  Duration limit(Time now) const {
    if (now - noted_at_ > kLongest) return kShortest;
    // The median passes over the one write that sat out a failover.
    auto sorted = times_;
    std::ranges::sort(sorted);
    return std::clamp(kWritesToWait * sorted[sorted.size() / 2], kShortest, kLongest);
  }

 private:
  static constexpr Duration kShortest = 150ms;
  static constexpr Duration kLongest = 3s;
  static constexpr int kWritesToWait = 16;

  std::array<Duration, 5> times_{};
  size_t writes_ = 0;
  Time noted_at_;
};

}  // namespace tessera
