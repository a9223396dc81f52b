// How a transaction judges the expiries of all its keys at one instant.
//
// Each key is tested as it gets its intent, and its value then stays. So once all the intents stand, none of
// those values may be due. The transaction takes effect at that instant, as it does when it checks versions.
#include "base/check.h"
#include "client/transaction/transaction.h"

namespace tessera {
namespace {

constexpr int64_t kNever = INT64_MAX;
constexpr Cause kExpiring{kAborted, "a value that the transaction had tested was expiring"};

bool may_have_passed(int64_t expiry_ms, ClusterTime now, Cluster& cluster) {
  return expiry_ms <= rivals_time_ms(now, cluster.time().horizon_ms());
}

}  // namespace

// Of the values and marks on which the steps' latest outcomes rest.
int64_t Transaction::first_expiry_ms() const {
  int64_t first = kNever;
  for (const Step& step : steps_) {
    if (step.outcome.holds_until_ms != 0 && !TESSERA_MUTANT(expiry_key_by_key))
      first = std::min(first, step.outcome.holds_until_ms);
  }
  return first;
}

// Whether its commit may come after that expiry. A get in between must not return an old value.
bool Transaction::may_outlast_a_value() {
  met_brief_value_ =
      met_brief_value_ || first_expiry_ms() <= host_.time_ms(request_->deadline) + kAbandonedAfterMs;
  return met_brief_value_ && (function_ != nullptr || !only_reads()) && !TESSERA_MUTANT(expiry_hides_nothing);
}

// All the intents stand. Another client's clock may have expired a key, so this goes by the horizons too.
Task<Cause> Transaction::check_expiries() {
  if (first_expiry_ms() == kNever) co_return Cause{};
  const std::optional<ClusterTime> time = co_await resolver_.await_time(deadline_);
  if (!time) co_return kNoTime;
  if (may_have_passed(first_expiry_ms(), *time, host_.cluster)) {
    TESSERA_PROBE("value expired under an intent");
    co_return kExpiring;
  }
  co_return may_outlast_a_value() && !current_.attempt.terms.hides ? kExpiring : Cause{};
}

// If only some clocks have reached the first expiry, it waits until the next look will find it passed.
Task<> Transaction::await_doubtful_expiry() {
  const Time now = host_.env.now();
  const int64_t first_ms = first_expiry_ms();
  const auto time = first_ms != kNever ? host_.cluster.time().at(now, now) : std::nullopt;
  if (time && time->earliest_ms < first_ms && may_have_passed(first_ms, *time, host_.cluster) &&
      now < deadline_)
    co_await sleep_for(host_.env, std::min<Duration>((first_ms - time->earliest_ms) * 1ms, deadline_ - now));
}

}  // namespace tessera
