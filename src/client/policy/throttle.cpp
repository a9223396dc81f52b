#include "client/policy/throttle.h"

#include <cmath>

namespace tessera {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

// A few requests are no batch, and open no gap.
constexpr size_t kLeastBatch = 9;
// Lateness takes a while to show, so a client that starts batches all the time does not judge each of them.
constexpr Duration kBetweenJudgements = 20ms;

// The gap opens when replies that were each this late have been so late in all, or a client's first is so
// late.
constexpr Duration kLate = 5ms;
constexpr Duration kLateInAll = 25ms;
constexpr Duration kLateAtFirst = 200ms;

// These steer it. A step is the logarithm of the factor by which it changes.
constexpr Duration kShortestGap = 2ms;
constexpr Duration kLongestGap = 500ms;
constexpr double kWantedDelayMs = 3;
constexpr Duration kPrompt = 2ms;
constexpr double kFairnessGain = 0.3;
constexpr double kExcessGain = 0.4;
constexpr double kRecoveryGain = 0.1;
constexpr Duration kShortestSpan = 100ms;
constexpr double kLargestStep = 0.7;

// These are of the limit on requests in flight.
constexpr Duration kBacklog = 500ms;
constexpr size_t kLeastWindow = 256;
constexpr Duration kWindowLasts = 5s;

}  // namespace

bool Throttle::refuses(Time now, size_t in_flight) const { return in_flight >= window_ && has_window(now); }

// It lasts for as long as it is reached, or all that a caller has queued behind it would come at once.
bool Throttle::has_window(Time now) const {
  return window_ != kNoWindow && now - std::max(window_set_at_, reached_at_) < kWindowLasts;
}

void Throttle::note_batch(Time now, size_t operations, size_t in_flight, Random& random) {
  batch_at_ = now;
  in_flight_ = std::exchange(checked_, false) ? in_flight : std::max(in_flight_, in_flight);
  if (refuses(now, in_flight)) reached_at_ = now;
  judge(now);
  if (!is_slowing()) return;
  started_ += operations;
  if (started_ < kLeastBatch) return;
  started_ = 0;
  // The spread keeps clients that slowed down together from coming back together.
  not_before_ = std::max(not_before_, now + (gap_ / 2) + Duration(random.below(gap_.count())));
}

void Throttle::note_look(Time now, Duration owed) {
  if (owed < owed_) delay_ = std::max(delay_, owed_);
  owed_ = owed;
  if (!is_slowing()) gap_ = std::min(2 * standing_delay(now), kLongestGap);
  // A queue can grow much faster than the gap does. So the gap does not end while a home is far behind.
  if (is_slowing()) not_before_ = std::max(not_before_, now + std::min(owed / 2, kLongestGap));
}

// It takes two late replies in a row, because neither one stall nor a failover may cause refusals. But a
// fleet that starts at once may get no reply at all until it has queued more than can be served in time.
Duration Throttle::standing_delay(Time now) const {
  if (judged_at_ == Time{} && ended_ == 0) return owed_ > kLateAtFirst ? owed_ : 0ns;
  if (std::min(owed_, last_delay_) < kLate || now - owed_ - judged_at_ > kLongestGap) return 0ns;
  const Duration delay = late_in_a_row_ + std::min(owed_, last_delay_);
  return delay > kLateInAll ? delay : 0ns;
}

// A client that is short of a processor may take seconds for each step. By the time that two gets had shown
// it, its caller would have submitted more than can ever be answered. Writes alone are bounded by the log.
// Each further stall with no quick get before it narrows the window, as a slow get would.
void Throttle::note_overdue(Time now, Duration overdue) {
  if (overdue < kBacklog || in_flight_ < kLeastBatch || reads_ == 0) return;
  if (!has_window(now - overdue)) {
    window_ = std::max(in_flight_, kLeastWindow);
    suspected_at_ = now;
  } else if (stalled_at_ && now - overdue >= *stalled_at_) {
    window_ = std::max<size_t>(window_ * (kBacklog / 2) / overdue, kLeastWindow);
  }
  stalled_at_ = window_set_at_ = now;
}

// A gap does not bound a batch, and a caller that submits again what was refused makes ever larger ones. Nor
// do the homes seem late to a client that is itself waiting for a processor. Either way even its quickest get
// is slow, and it then accepts only as many requests as would make a get take half as long as a backlog.
void Throttle::check_backlog(Time now, size_t in_flight, uint64_t view_changes) {
  if (std::exchange(view_changes_, view_changes) != view_changes) view_changed_at_ = now;
  if (!has_window(now)) window_ = kNoWindow;
  if (in_flight >= window_) reached_at_ = now;
  // No get will tell of a recovery in a client that has gone over to writes.
  if (in_flight >= window_ && reads_ == 0 && !has_read_ && now - window_set_at_ >= kBacklog / 2)
    widen(now, 2 * window_);
  checked_ = true;
  if (!std::exchange(has_read_, false)) return;
  // A get that has waited for a failover shows no backlog. But nor does it show room for more.
  const Time began = std::max(newest_read_, view_changed_at_);
  if (now - began < kBacklog) slow_since_.reset();
  if (now - began < kBacklog && now - newest_read_ >= kBacklog) return;
  if (now - began < kBacklog) stalled_at_.reset();
  if (now - began >= kBacklog && !slow_since_) slow_since_ = now;
  // One stall is no backlog. That takes a slow read which began after another had ended.
  const bool backlog = began >= slow_since_.value_or(Time::max());
  if (backlog) suspected_at_.reset();
  if (window_ == kNoWindow && !backlog) return;
  const Duration took = std::max(now - began, kBacklog / 4);
  const size_t fitting = in_flight_ * (kBacklog / 2) / took;
  if (took > kBacklog / 2) {
    if (!suspected_at_) window_ = std::max(fitting, kLeastWindow);
    window_set_at_ = now;
  } else if (in_flight_ >= window_) {
    widen(now, fitting);
  } else if (suspected_at_ && reached_at_ < *suspected_at_) {
    window_ = kNoWindow;
  }
}

// A client that shares a processor is quick for a moment whenever its turn comes, so one step is all it gets.
void Throttle::widen(Time now, size_t window) {
  if (widened_at_ && now - *widened_at_ < kBacklog / 2) return;
  window_ = std::max(window_, window);
  widened_at_ = window_set_at_ = now;
}

void Throttle::note_idle(Time now) {
  note_look(now, 0ns);
  const Duration gap_before = gap_;
  judge(now);
  if (now < not_before_) not_before_ += gap_ - gap_before;
}

void Throttle::judge(Time now) {
  if (now - judged_at_ < kBetweenJudgements || (delay_ == 0ns && (owed_ > 0ns || ended_ < kLeastBatch)))
    return;
  const Duration span = now - std::exchange(judged_at_, now);
  const Duration delay = std::exchange(delay_, 0ns);
  ended_ = 0;
  prompt_in_a_row_ = delay < kPrompt ? prompt_in_a_row_ + 1 : 0;
  if (is_slowing()) gap_ = steered_gap(delay, span);
  const Duration both = std::min(delay, std::exchange(last_delay_, delay));
  late_in_a_row_ = both >= kLate && !is_slowing() ? late_in_a_row_ + both : 0ns;
}

Duration Throttle::steered_gap(Duration delay, Duration span) {
  if (span > 4 * kLongestGap && delay == 0ns) return 0ns;
  // A client with a long gap puts up with a longer queue. That draws all clients' gaps together.
  const Milliseconds wanted(kWantedDelayMs + (kFairnessGain * std::sqrt(Milliseconds(gap_).count())));
  // A queue that has grown by a tenth of the time that has passed is offered a tenth too much.
  double step = ((delay - last_delay_) + (kExcessGain * (delay - wanted))) / std::max(span, kShortestSpan);
  // An empty queue does not show how much room there is, so the steps grow.
  if (prompt_in_a_row_ > 1) step -= kRecoveryGain * (prompt_in_a_row_ - 1);
  const auto gap =
      std::chrono::duration_cast<Duration>(gap_ * std::exp(std::clamp(step, -kLargestStep, kLargestStep)));
  return gap < kShortestGap ? 0ns : std::min(gap, kLongestGap);
}

}  // namespace tessera
