#include "verbs/cluster_clock.h"

#include <algorithm>
#include <vector>

namespace tessera {

void ClusterClock::add(uint64_t incarnation, const std::string& address, Time asked, int64_t wall_ms) {
  // The bounds keep an absurd clock from overflowing the arithmetic. The upper one is in the year 2096.
  const Duration shown = std::clamp<int64_t>(wall_ms, 0, 4'000'000'000'000) * 1ms;
  Reading& reading = readings_[incarnation];
  reading = {address, shown - asked.time_since_epoch(), std::min(env_.now() - asked, kMostUncertainty),
             reading.connections + 1};

  if (!has_median()) return;
  // A server whose reading fits this machine's clock votes for that clock. So where the clocks are right, a
  // slow network makes the time no less exact.
  std::vector offsets{own_offset()};
  for (const auto& [server, each] : readings_) offsets.push_back(each.nearest_to(offsets.front()));
  std::ranges::sort(offsets);
  offset_ = offsets[(offsets.size() - 1) / 2];
}

void ClusterClock::remove(uint64_t incarnation) {
  // There is none if add() ran out of memory.
  const auto reading = readings_.find(incarnation);
  if (reading != readings_.end() && --reading->second.connections == 0) readings_.erase(reading);
}

}  // namespace tessera
