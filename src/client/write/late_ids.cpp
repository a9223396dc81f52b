// A record says when its request ids may be forgotten, and cannot change once it is logged. But an outage may
// then hold it up for any length of time, so a write must allow for ids that have run down meanwhile.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {
namespace {

// A longer delay would take too much of the margin that ids have for clocks that disagree.
constexpr Duration kLongestDelay = 1min;
// As long as is promised.
constexpr Duration kSurelyRemembered = 10min;

}  // namespace

int64_t Write::latest_ms() const {
  return cluster_.peers().sender().clock().latest_unix_ms(cluster_.env().now());
}

bool Write::logged_ids_before(Duration age) const {
  return ids_logged_ms_ && latest_ms() - *ids_logged_ms_ > age / 1ms;
}

// Running again is safe only while the key would remember a first run, and later writes drop old ids.
void Write::give_up_if_ids_may_be_forgotten() {
  if (!maybe_applied_ || !logged_ids_before(kSurelyRemembered) || TESSERA_MUTANT(trust_old_ids)) return;
  TESSERA_PROBE("hidden write outlasted its ids");
  while (!requests_.empty()) engine_.finish(requests_.front(), kFateHidden, true);
  job_.abandoned = true;
}

// The requests have been applied. Returns false if they can be answered now. Otherwise they wait in
// `applied_`, while the write starts afresh for a request of its own, which renews their ids.
bool Write::awaits_renewal() {
  if (!logged_ids_before(kLongestDelay) || std::ranges::none_of(requests_, has_spent_id) ||
      TESSERA_MUTANT(no_id_renewal))
    return false;
  TESSERA_PROBE("late ids renewed");
  // It is never planned. Its kind makes the write read the whole record.
  auto renewal = std::make_unique<Submission>(TESSERA_EXPIRE, 0, Record{.key = key_}, hash_);
  renewal->internal = renewal->repeatable = true;
  renewal->submitted = cluster_.env().now();
  renewal->deadline = std::ranges::max_element(requests_, {}, &Submission::deadline)->deadline;
  applied_.swap(requests_);
  requests_.push_back(*renewal.release());
  maybe_applied_ = false;
  forget_record();
  resume();
  return true;
}

}  // namespace tessera
