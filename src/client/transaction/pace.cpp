#include "client/transaction/pace.h"

#include "base/check.h"

namespace tessera {

bool Pace::set_dozing(bool dozing) {
  dozing = dozing && is_contended() && !TESSERA_MUTANT(never_dozes);
  if (dozing == is_dozing()) return false;
  dozed_ = dozed();
  dozing_since_ = dozing ? std::optional(env_.now()) : std::nullopt;
  if (!dozing) woken_.notify();
  return true;
}

Task<bool> Pace::await_waking(Time deadline) {
  // An event loop that had only been idle polls when a timer is due, and so shows that it is not slow.
  constexpr Duration kBetweenAlarms = 250us;
  while (is_dozing() && env_.now() < deadline) co_await woken_.wait_at_most(kBetweenAlarms);
  co_return !is_dozing();
}

// All such turns together then take a twentieth of the key's time.
void Pace::charge(KeyHash key, Duration excess, int64_t dozers) {
  if (TESSERA_MUTANT(long_turns_are_free)) return;
  const Time now = env_.now();
  std::erase_if(standing_back_, [now](const auto& each) { return each.second <= now; });
  Time& paid_at = standing_back_.try_emplace(key.high, now).first->second;
  paid_at = std::min(paid_at + (19 * excess * dozers), now + kMostDebt);
}

Time Pace::stands_back_until(KeyHash key) const {
  const auto found = standing_back_.find(key.high);
  return found != standing_back_.end() ? found->second - kCredit : Time::min();
}

}  // namespace tessera
