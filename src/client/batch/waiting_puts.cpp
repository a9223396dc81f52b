#include "client/batch/waiting_puts.h"

#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {
namespace {

// A put that claims the slot spoils the holder's publish. But a holder may be paused or dead. These looks
// take about 25 ms. Among starved clients they ride on other messages, and are over long before a holder has
// had its turn. So a put also waits for so many times what its first round took. See journal/batches.md.
constexpr uint32_t kLeastLooks = 6;
constexpr int kFirstRoundsToWait = 32;
constexpr Duration kLongestBetweenLooks = 25ms;

}  // namespace

// A holder publishes two rounds after it took the latch, so the first look usually shows its put.
void WaitingPuts::wait(bool beside_records) {
  TESSERA_PROBE("put waited in its batch");
  waits_until_ = begin().time + (kFirstRoundsToWait * (cluster().env().now() - begin().time));
  if (!beside_records) shard().start_confirming(shared_route(), begin(), Trust::kExact);
  look(beside_records ? kOneStep : Contention::kRide);
}

// A holder is about as slow as this batch has been.
void WaitingPuts::look_up() {
  look(std::clamp(cluster().env().now() - begin().time, Contention::kRide, kLongestBetweenLooks));
}

void WaitingPuts::look(Duration patience) {
  ++looks_;
  slots_.begin(new_round(patience), home());
  for (const Put& put : puts_) put->look(party(), slots_);
  cluster().stats().write_conflicts += puts_.size();
  cluster().stats().round_trips += puts_.size() - 1;
  await_home<&WaitingPuts::after_look>();
}

// The home has shown the slots, and the epoch behind them.
void WaitingPuts::after_look() {
  for (const Put& put : puts_) put->see_slot(party(), slots_);
  // An acknowledged write never rests on a clock, so the lease does not count here.
  if (TESSERA_MUTANT(waiter_trusts_its_home) || !awaits_standbys<&WaitingPuts::judge>(Trust::kExact)) judge();
}

void WaitingPuts::judge() {
  const bool is_usual = shared_route() == shard().route(begin(), Use::kWrite) && !shard().full();
  const Time now = cluster().env().now();
  const int64_t now_ms = cluster().peers().sender().clock().unix_ms(now);
  const bool is_patient =
      looks_ < kLeastLooks || (now < waits_until_ && !TESSERA_MUTANT(waiter_only_counts_looks));
  for_each_put([&](const Put& put) {
    if (is_usual && put->is_overwritten(party())) {
      TESSERA_PROBE("waiting put overwritten");
      put->end_as_overwritten(party());
      engine().retire(*put);
      return false;
    }
    if (is_usual && is_patient && !put->is_pressed(now) && put->has_rival(party(), slots_, now_ms))
      return true;
    TESSERA_PROBE("put gave up waiting");
    hand_over(*put).take_over_wait(put->first_sight());
    return false;
  });
  slots_.release();
  puts_.empty() ? engine().discard(*this) : look_up();
}

void WaitingPuts::retry() {
  for (const Put& put : puts_) hand_over(*put).take_over_trouble();
  engine().discard(*this);
}

}  // namespace tessera
