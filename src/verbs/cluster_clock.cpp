#include "verbs/cluster_clock.h"

#include <vector>

namespace tessera {

void ClusterClock::connect(uint64_t incarnation, uint64_t machine) {
  const Reading unread{
      {Duration::min(), Duration::max()}, Time::min(), machine != 0 && machine == env_.machine_id()};
  ++readings_.try_emplace(incarnation, unread).first->second.connections;
}

void ClusterClock::disconnect(uint64_t incarnation) {
  // There is none if connect() ran out of memory.
  const auto reading = readings_.find(incarnation);
  if (reading != readings_.end() && --reading->second.connections == 0) readings_.erase(reading);
  count_readings();
}

void ClusterClock::note(uint64_t incarnation, Time asked, int64_t wall_ms) {
  // The bounds keep an absurd clock from overflowing the arithmetic. The upper one is in the year 2096.
  const Duration shown = std::clamp<int64_t>(wall_ms, 0, 4'000'000'000'000) * 1ms;
  // Either the question or the answer may have been late. Both clocks are also read in whole milliseconds.
  const Range range{shown - env_.now().time_since_epoch() - 1ms, shown - asked.time_since_epoch() + 1ms};
  // What was known moves no further than it must, so a slow exchange spoils no quicker one before it.
  Reading& reading = readings_.at(incarnation);
  reading.offset = {range.nearest_to(reading.offset.least), range.nearest_to(reading.offset.most)};
  reading.asked_at = std::max(reading.asked_at, asked);
  count_readings();
  if (known_since_ != Time::min()) take_median();
}

void ClusterClock::count_readings() {
  Time newest = known_since_ = Time::min();
  for (const auto& [server, reading] : readings_) {
    known_since_ = std::max(known_since_, std::min(newest, reading.asked_at));
    newest = std::max(newest, reading.asked_at);
  }
}

void ClusterClock::take_median() {
  const Duration own = own_offset();
  std::vector<Duration> least;
  std::vector<Duration> most;
  const auto vote = [&](Range range) {
    least.push_back(range.least);
    most.push_back(range.most);
  };
  bool has_voted = false;
  for (const auto& [server, reading] : readings_) {
    if (reading.asked_at < known_since_ - kReadingLasts) continue;
    // A server whose reading fits this machine's clock votes for that clock. So where the clocks are right, a
    // slow network makes the time no less exact.
    vote(reading.offset.nearest_to(own) == own ? Range{own, own} : reading.offset);
    has_voted = has_voted || reading.is_local;
  }
  // This machine only breaks a tie, and not if one of the servers has already voted with its clock.
  if (least.size() % 2 == 0 && !has_voted) vote({own, own});
  std::ranges::sort(least);
  std::ranges::sort(most);
  size_t earlier = (least.size() - 1) / 2;
  size_t later = least.size() / 2;
  // A tie that follows the loss of a server goes to the side that had the majority.
  if (had_majority_) {
    const auto distance = [&](size_t side) { return std::chrono::abs(least[side] - offset_.least); };
    earlier = later = distance(earlier) <= distance(later) ? earlier : later;
  }
  had_majority_ = earlier == later;
  offset_ = {least[earlier], most[later]};
}

}  // namespace tessera
