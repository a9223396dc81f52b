#include "gateway/execute/run_policy.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

// Runs that do not pay take about a twentieth of the time.
constexpr int kPauseFactor = 20;
constexpr Duration kLongestPause = 2s;

}  // namespace

void RunPolicy::note_end(bool is_applied, size_t steps, Duration took, Time now) {
  const std::scoped_lock lock(mutex_);
  const size_t together = under_way_--;
  ++(is_applied ? applied_ : refused_);
  if (is_applied && took * 2 < single_write_.load() * static_cast<int64_t>(steps)) {
    if (together >= room_) ++room_;
    return;
  }
  // Those that were under way together tell of the same crowd.
  if (now - took < shrunk_at_) return;
  shrunk_at_ = now;
  room_ = std::max<size_t>(together / 2, 1);
  if (together == 1) paused_until_ = now + std::min(kPauseFactor * took, kLongestPause);
}

// A sample that another thread's overwrites is not missed.
void RunPolicy::note_single_write(Duration took) {
  const Duration usual = single_write_.load(std::memory_order_relaxed);
  single_write_.store(usual + ((std::min(took, 2 * usual) - usual) / 8), std::memory_order_relaxed);
}

}  // namespace tessera::gateway
