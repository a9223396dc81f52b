#include "client/policy/throttle.h"

#include <algorithm>

namespace tessera {
namespace {

// Lateness takes a while to show, so a client that starts batches all the time does not judge each of them.
constexpr Duration kBetweenJudgements = 20ms;
// A queue this short is left to the steps of a batch, which wait for each other and so gather what comes.
constexpr Duration kHarmless = 8ms;
constexpr int kTimesTheQueue = 8;
constexpr Duration kLongestGap = 500ms;
// For a client that lacks a processor. Hundreds may share one, and each sends at least a small batch.
constexpr Duration kLongestRest = 2s;

Duration queue_for(Duration gap) { return kHarmless + (gap / kTimesTheQueue); }

}  // namespace

void Throttle::Home::note(Duration now_owed) {
  if (now_owed < owed) longest = std::max(longest, owed);
  owed = now_owed;
}

Duration Throttle::longest_step() const { return std::clamp<Duration>(4 * queue_, 5ms, 100ms); }

void Throttle::note_batch(Time now, size_t operations, Random& random) {
  batch_at_ = now;
  judge(now);
  if (!is_slowing()) return;
  started_ += operations;
  if (started_ < kLeastBatch) return;
  started_ = 0;
  // The spread keeps clients that slowed down together from coming back together.
  not_before_ = std::max(not_before_, now + (gap_ / 2) + Duration(random.below(gap_.count())));
}

void Throttle::note_look(Time now, std::span<const Duration> owed) {
  homes_.resize(owed.size());
  for (size_t shard = 0; shard < owed.size(); ++shard) homes_[shard].note(owed[shard]);
  // A queue can grow much faster than it is judged. So the gap does not end while a home is far behind.
  if (is_slowing())
    not_before_ = std::max(not_before_, now + std::min(std::ranges::max(owed) / 2, kLongestGap));
}

void Throttle::note_queue(Time now, Duration queue) {
  if (queue <= std::max(queue_, kHarmless)) return;
  judged_at_ = now;
  set_queue(std::min(queue, queue_for(kLongestRest)));
  not_before_ = std::max(not_before_, now + (gap_ / 2));
}

void Throttle::note_idle(Time now) {
  for (Home& home : homes_) home.note(0ns);
  const Duration gap_before = gap_;
  judge(now);
  if (now < not_before_) not_before_ += gap_ - gap_before;
}

void Throttle::judge(Time now) {
  if (now - judged_at_ < kBetweenJudgements) return;
  const auto has_waited = [](const Home& home) { return home.longest > 0ns; };
  if (ended_ < kLeastBatch && std::ranges::none_of(homes_, has_waited)) return;
  ended_ = 0;
  const bool is_outdated = now - std::exchange(judged_at_, now) > 4 * std::max(gap_, kLongestGap);
  Duration standing{0};
  bool is_calm = true;
  for (Home& home : homes_) {
    if (has_waited(home) || home.owed == 0ns) {
      std::shift_right(home.judged.begin(), home.judged.end(), 1);
      home.judged.front() = std::exchange(home.longest, 0ns);
    }
    standing = std::max(standing, std::ranges::min(home.judged));
    is_calm = is_calm && home.judged.front() == 0ns && home.owed == 0ns;
  }
  if (is_calm) homes_.clear();
  // An empty queue does not show how much room there is, so the estimate falls by halves.
  set_queue(std::max(std::min(standing, queue_for(kLongestGap)), is_outdated ? 0ns : queue_ / 2));
}

void Throttle::set_queue(Duration queue) {
  queue_ = queue;
  gap_ = std::max(kTimesTheQueue * (queue_ - kHarmless), 0ns);
}

}  // namespace tessera
