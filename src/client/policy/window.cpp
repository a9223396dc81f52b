#include "client/policy/window.h"

#include <algorithm>

#include "client/policy/throttle.h"

namespace tessera {
namespace {

constexpr Duration kBacklog = 500ms;
constexpr Duration kWanted = 250ms;
constexpr size_t kLeastLimit = 256;
constexpr Duration kLimitLasts = 5s;

}  // namespace

// It lasts for as long as it refuses, or all that a caller has queued behind it would come at once.
bool RequestWindow::has_limit(Time now) const {
  return is_wary() && now < std::max(narrowed_at_, refused_at_) + kLimitLasts;
}

bool RequestWindow::admits(Time now, size_t in_flight) {
  if (!refuses(now, in_flight)) return true;
  refused_at_ = now;
  return false;
}

// A client that is short of a processor may take seconds for each step. By the time that a get had shown it,
// its caller would have submitted more than can ever be answered.
void RequestWindow::note_overdue(Time now, Duration overdue) {
  if (overdue >= kBacklog && reads_ > 0) note_delay(now, overdue);
}

void RequestWindow::check(Time now, size_t in_flight, uint64_t view_changes, Duration held) {
  if (std::exchange(view_changes_, view_changes) != view_changes) view_changed_at_ = now;
  if (std::exchange(has_read_, false)) {
    // A get that has waited for a failover shows no backlog. But nor does it show room for more.
    const Duration delay = now - std::max(newest_read_, view_changed_at_);
    if (delay >= kBacklog || now - newest_read_ < kBacklog) note_delay(now, held + delay);
  } else if (reads_ > 0) {
    return;
  } else if (now >= narrowed_at_ + kWanted) {
    note_delay(now, 0ns);  // Writes alone are bounded by the log.
  }
  most_in_flight_ = in_flight;
}

void RequestWindow::note_delay(Time now, Duration delay) {
  const size_t fitting = most_in_flight_ * kWanted / std::max(delay, kWanted / 2);
  const bool was_behind = std::exchange(is_behind_, delay >= kBacklog);
  if (!has_limit(now)) {
    // The first sign only stops the backlog from growing, since it may be a single stall. To wait for a
    // second would let a load of five times the capacity queue more than a deadline's work.
    limit_ = is_behind_ && most_in_flight_ >= kLeastBatch ? std::max(most_in_flight_, kLeastLimit) : kNoLimit;
    limited_at_ = narrowed_at_ = now;
  } else if (is_behind_) {
    if (was_behind && now < narrowed_at_ + kWanted) return;
    if (was_behind) limit_ = std::clamp(fitting, kLeastLimit, limit_);
    narrowed_at_ = now;
  } else if (delay < kWanted && now >= refused_at_ + kLimitLasts) {
    limit_ = kNoLimit;
  } else if (fitting > limit_ && now >= widened_at_ + kWanted) {
    // A client that shares a processor is quick for a moment whenever its turn comes, so it gets one step.
    limit_ = std::min(fitting, 2 * limit_);
    widened_at_ = now;
  }
}

}  // namespace tessera
