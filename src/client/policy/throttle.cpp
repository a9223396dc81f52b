#include "client/policy/throttle.h"

#include <algorithm>

namespace tessera {
namespace {

// Lateness takes a while to show, so a client that starts batches all the time does not judge each of them.
constexpr Duration kBetweenJudgements = 20ms;
// A queue this short is left to the steps of a batch, which wait for each other and so gather what comes.
constexpr Duration kHarmless = 30ms;
// A gap sheds messages and no bytes. So it begins sooner, the emptier the messages are.
constexpr Duration kHarmlessIfEmpty = 8ms;
constexpr int64_t kHeavyMessageBytes = 16 * kKiB;
constexpr int kTimesTheQueue = 8;
constexpr Duration kLongestGap = 500ms;
// For a client that lacks a processor. Hundreds may share one, and each sends at least a small batch.
constexpr Duration kLongestRest = 2s;

// The longest wait of more than an eighth of the shards. In a wide cluster some home is nearly always late.
Duration common_wait(std::vector<Duration> waits) {
  if (waits.empty()) return 0ns;
  const auto chosen = waits.begin() + ((std::ssize(waits) - 1) / 8);
  std::ranges::nth_element(waits, chosen, std::greater());
  return *chosen;
}

Duration harmless_for(uint64_t message_bytes) {
  const auto bytes = static_cast<int64_t>(std::min<uint64_t>(message_bytes, kHeavyMessageBytes));
  return std::max(kHarmless * bytes / kHeavyMessageBytes, kHarmlessIfEmpty);
}

}  // namespace

void Throttle::Home::note(Duration now_owed) {
  if (now_owed < owed) longest = std::max(longest, owed);
  owed = now_owed;
}

Duration Throttle::longest_step() const { return std::clamp<Duration>(4 * queue_, 5ms, 100ms); }

void Throttle::note_batch(Time now, size_t operations, Random& random) {
  last_gap_ = now - std::exchange(batch_at_, now);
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
    not_before_ =
        std::max(not_before_, now + std::min(common_wait({owed.begin(), owed.end()}) / 2, kLongestGap));
}

void Throttle::note_queue(Time now, Duration queue) {
  if (queue <= std::max(queue_, harmless_for(message_bytes_))) return;
  judged_at_ = now;
  set_queue(std::min(queue, harmless_for(message_bytes_) + (kLongestRest / kTimesTheQueue)));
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
  std::vector<Duration> standing;
  bool is_calm = true;
  for (Home& home : homes_) {
    if (has_waited(home) || home.owed == 0ns) {
      std::shift_right(home.judged.begin(), home.judged.end(), 1);
      home.judged.front() = std::exchange(home.longest, 0ns);
    }
    standing.push_back(std::ranges::min(home.judged));
    is_calm = is_calm && home.judged.front() == 0ns && home.owed == 0ns;
  }
  if (is_calm) homes_.clear();
  // An empty queue does not show how much room there is, so the estimate falls by halves.
  const Duration longest = harmless_for(message_bytes_) + (kLongestGap / kTimesTheQueue);
  set_queue(std::max(std::min(common_wait(std::move(standing)), longest), is_outdated ? 0ns : queue_ / 2));
}

void Throttle::set_queue(Duration queue) {
  queue_ = queue;
  gap_ = std::max(kTimesTheQueue * (queue_ - harmless_for(message_bytes_)), 0ns);
}

}  // namespace tessera
