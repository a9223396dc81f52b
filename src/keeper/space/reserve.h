// Keeps the account of the rate that a rebuild is sure of. It does no I/O.
//
// The account runs by the clock. So whatever a rebuild waits for, be it round trips, its tables or the other
// jobs, it then makes up for with more bytes on their way at once. See journal/reserve-by-the-clock.md.
#pragma once

#include "remote/spare_links.h"

namespace tessera {

// Bytes that leave evenly, without waiting for replies.
struct Flow {
  uint64_t bytes = 0;
  uint64_t bytes_per_s = 0;
  uint64_t most_unanswered = 0;
};

class RebuildReserve {
 public:
  // It opens with the first bytes that are made.
  void set_rate(uint64_t bytes_per_s) {
    bytes_per_s_ = bytes_per_s;
    if (bytes_per_s == 0) forgive();
  }
  void forgive() { met_until_.reset(); }

  // What makes up the arrears, or no bytes if they are slight.
  Flow owed(Time now) const {
    if (!met_until_ || now < *met_until_ + kSlightArrears) return {};
    const uint64_t bytes = bytes_in(std::min(now - *met_until_, kMostArrears) + kCatchUp);
    return {bytes, bytes * (1s / kCatchUp), bytes_in(kLongestRoundTrip)};
  }
  void note(Time now, uint64_t bytes) {
    if (bytes_per_s_ == 0) return;
    const Time from = std::max(met_until_.value_or(now), now - kMostArrears);
    met_until_ = std::min(from + time_for(bytes, bytes_per_s_), now + kCatchUp);
  }
  // Of those that were noted before they were made.
  void take_back(uint64_t bytes) {
    if (met_until_) *met_until_ -= time_for(bytes, bytes_per_s_);
  }

  // The shard's other jobs wait for a step to end.
  static constexpr Duration kCatchUp = 200ms;

 private:
  static constexpr Duration kSlightArrears = 100ms;
  // More would make a burst that clients notice.
  static constexpr Duration kMostArrears = 1s;
  // It also bounds the queue at a keeper whose link cannot carry the reserve.
  static constexpr Duration kLongestRoundTrip = 400ms;

  uint64_t bytes_in(Duration time) const { return bytes_per_s_ * (time / 1ms) / 1000; }

  uint64_t bytes_per_s_ = 0;
  std::optional<Time> met_until_;
};

}  // namespace tessera
