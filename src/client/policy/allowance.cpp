#include "client/policy/allowance.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tessera {
namespace {

// A client that lacks a processor may have a turn only every few seconds.
constexpr Duration kLimitLasts = 5s;
// In multiples of the wanted time. Up to the first, larger batches may still catch up with the load.
constexpr int kBehind = 3;
// A connection on a full link can stand still for seconds, which only other shards can tell from a pause.
constexpr int kStuck = 10;
// A pause interrupts a service, and a shard that has ended nothing yet has shown none.
constexpr int kUnserved = 5;
// In a longer lap, the spares of a crowd are themselves most of the wait.
constexpr int kLongLap = 6;
// Smaller batches would cost nearly as many messages, and so shorten no wait.
constexpr uint64_t kMostShrinking = 4;

uint64_t least_of(uint64_t spare) { return (spare + kMostShrinking - 1) / kMostShrinking; }

uint64_t spare_after(Duration lap, const Allowance::Terms& terms) {
  return std::clamp<uint64_t>(terms.spare * kLongLap * terms.wanted / lap, least_of(terms.spare),
                              terms.spare);
}

}  // namespace

// It lasts for as long as it refuses, or all that a caller has queued behind it would come at once.
bool Allowance::has_lapsed(Time now) const { return now >= std::max(behind_at_, refused_at_) + kLimitLasts; }

bool Allowance::admits(Time now, uint64_t held) {
  if (!refuses(now, held)) return true;
  refused_at_ = now;
  return false;
}

bool Allowance::waits_for_servers(const Terms& terms) const {
  return terms.replies_are_late || (terms.home_is_silent && (is_wary() || ended_before_ == 0));
}

bool Allowance::look(Time now, Holding holding, const Terms& terms) {
  const bool has_moved = std::exchange(ended_, holding.ended) != holding.ended;
  if (has_moved || due_ == 0) moved_at_ = now;
  if (due_ > 0) {
    const Duration took = now - began_;
    const bool is_no_pause = terms.has_queue ||
                             (terms.others_are_overloaded && took >= kStuck * terms.wanted) ||
                             (ended_before_ == 0 && took >= kUnserved * terms.wanted);
    // Under a load of five times the capacity, each whole lap would take five times as long as the last.
    const bool is_outgrown = holding.held > due_ + (due_ / 2);
    // What gathers before the first limit makes the longest waits of an overload.
    const bool has_shown_enough = is_no_pause ? is_outgrown || !is_overloaded() : is_outgrown && has_moved;
    const bool ends_early = took >= terms.wanted && (has_shown_enough || !waits_for_servers(terms));
    if (ended_ - ended_before_ < due_ && !ends_early) return has_moved;
    if (!std::exchange(is_excused_, false)) judge_lap(now, holding.held, terms, is_no_pause);
  }
  began_ = now;
  due_ = holding.held;
  ended_before_ = ended_;
  return has_moved;
}

void Allowance::judge_lap(Time now, uint64_t held, const Terms& terms, bool is_no_pause) {
  const Duration took = now - began_;
  if (2 * took < terms.wanted || !waits_for_servers(terms)) return note_quick_lap(now, kNoLimit, terms);
  const uint64_t in_time = (ended_ - ended_before_) * terms.wanted / took;
  if (took < terms.wanted) return note_quick_lap(now, terms.spare + in_time, terms);

  if (has_lapsed(now)) {
    limit_ = kNoLimit;
    laps_behind_ = std::min(laps_behind_, kLapsOfOverload - 1);
  }
  if (std::max(due_, held) > terms.spare + (kBehind * in_time)) {
    behind_at_ = now;
    laps_behind_ = is_no_pause ? kLapsOfOverload : std::min(laps_behind_ + 1, kLapsOfOverload);
  } else if (!is_overloaded()) {
    laps_behind_ = 0;
  }
  if (!is_overloaded()) return;
  // It rises by halves, or a spare that has shrunk would swing back with the shorter lap that it has made.
  const uint64_t fitting = spare_after(took, terms) + in_time;
  if (fitting > limit_) widened_at_ = now;
  limit_ = std::min(fitting, std::midpoint(fitting, limit_));
}

void Allowance::note_quick_lap(Time now, uint64_t fitting, const Terms& terms) {
  if (now >= refused_at_ + kLimitLasts) limit_ = kNoLimit;
  if (!is_wary() || !is_overloaded()) laps_behind_ = 0;
  // A client that shares a processor is quick for a moment whenever its turn comes, so it gets one step.
  if (!is_wary() || fitting <= limit_ || now < widened_at_ + terms.wanted) return;
  limit_ = std::min(fitting, 2 * std::max(limit_, terms.spare));
  widened_at_ = now;
}

void Allowance::freeze(Time now, uint64_t spare) {
  if (!is_wary() || has_lapsed(now)) limit_ = std::max(due_, least_of(spare));
  behind_at_ = now;
}

void Allowance::excuse() {
  if (!is_overloaded()) laps_behind_ = 0;
  is_excused_ = due_ > 0;
}

}  // namespace tessera
