#include "keeper/failover/schedule.h"

#include <algorithm>

namespace tessera {
namespace {

// Batches end in bursts, so a shorter time shows no pace.
constexpr Duration kLeastSpan = 1s;

}  // namespace

Time Schedule::note(Time now, double share) {
  recent_.push_back({now, share});
  while (recent_.size() > 1 && now - recent_[1].time >= kLeastSpan) recent_.pop_front();
  const Point from = now - recent_.front().time >= kLeastSpan ? recent_.front() : start_;
  return std::max(due(start_, share), due(from, share));
}

Time Schedule::due(Point from, double share) const {
  if (share >= 1) return deadline_;
  const double part = (share - from.share) / (1 - from.share);
  return from.time + std::chrono::duration_cast<Duration>((deadline_ - from.time) * part);
}

}  // namespace tessera
