#include "gateway/execute/run_policy.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

// Runs that do not pay take about a twentieth of the time.
constexpr int kPauseFactor = 20;
constexpr Duration kLongestPause = 2s;
// So that a hitch of the machine, which fails all the runs in flight, need not pause them.
constexpr Duration kMostSaved = 2s;

}  // namespace

void RunPolicy::note_run(bool is_applied, size_t steps, Duration took, Time now) {
  ++(is_applied ? applied_ : failed_);
  if (is_applied) average(run_, took);
  const Duration singly = is_applied ? single_write_.load() * static_cast<int64_t>(steps) : 0ns;
  const std::scoped_lock lock(mutex_);
  saved_ = std::min(saved_ + singly - took, kMostSaved);
  if (saved_ >= 0ns) return;
  const Duration pause = std::min(-kPauseFactor * std::exchange(saved_, 0ns), kLongestPause);
  paused_until_ = std::max(paused_until_.load(), now + pause);
}

// A sample that another thread's overwrites is not missed.
void RunPolicy::average(std::atomic<Duration>& usual, Duration sample) {
  const Duration before = usual.load(std::memory_order_relaxed);
  usual.store(before + ((std::min(sample, 2 * before) - before) / 8), std::memory_order_relaxed);
}

}  // namespace tessera::gateway
