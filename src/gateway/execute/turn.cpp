#include "gateway/execute/turn.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

constexpr Duration kStuckAfter = 5 * Turn::kPatience;
// If ordinary writes counted as slow, those of a busy key would come faster than they could take turns.
constexpr int kRoundTripsOfABusyKey = 32;

}  // namespace

Duration Turn::patience(Duration round_trip) {
  return std::max(kPatience, kRoundTripsOfABusyKey * round_trip);
}

bool Turn::take() {
  // Once for each command, or a stream of input and of closes could keep it waiting.
  if (!std::exchange(has_looked_, true) && std::exchange(has_new_input_, false))
    closes_ = shared_.closes.look();
  if (!shared_.closes.have_others_seen(closes_, connection_)) return false;
  closes_ = CloseWatch::kNone;
  if (!time_) time_ = backend_.env().now();
  return true;
}

Turn::Admission Turn::admit_flush() {
  has_begun_ = has_begun_ || (take() && !shared_.unsettled.holds_any_before(*time_));
  return has_begun_ ? Admission::kGranted : Admission::kLater;
}

Turn::Admission Turn::admit(bool writes, Time first_tried_at,
                            const std::function<UnsettledKeys::Keys()>& keys) {
  if (writes) {
    if (!take()) return Admission::kLater;
    has_begun_ = true;
    if (hold_ && !hold_->stand_firm()) return Admission::kOvertaken;
  }
  if (shared_.unsettled.empty()) return Admission::kGranted;
  return shared_.unsettled.admit(keys(), {connection_, time_.value_or(first_tried_at), writes})
             ? Admission::kGranted
             : Admission::kLater;
}

void Turn::change_keys(const UnsettledKeys::Keys& keys) {
  if (!hold_) return;
  const UnsettledKeys::Hold meanwhile(shared_.unsettled, connection_, keys, hold_->terms());
  hold_.emplace(shared_.unsettled, connection_, keys, meanwhile.terms());
}

void Turn::end() {
  time_.reset();
  hold_.reset();
  has_looked_ = has_begun_ = false;
}

void Turn::doubt(std::optional<UnsettledKeys::Hold>& hold, Time time, Doubt doubt,
                 const std::function<UnsettledKeys::Keys()>& keys) const {
  const bool has_left = doubt == Doubt::kLeft;
  const auto since = [&](Duration round_trip) { return has_left ? time : time + patience(round_trip); };
  const UnsettledKeys::Terms terms{.since = since(backend_.best_round_trip()),
                                   .since_in_a_crowd = since(backend_.round_trip()),
                                   .bars_reads = has_left};
  if (!hold) hold.emplace(shared_.unsettled, connection_, keys(), terms);
  hold->tighten(terms);
}

void Turn::yield_if_stuck(const UnsettledKeys::Keys& awaited) {
  if (hold_ && hold_->has_several_keys() && !has_begun_ && backend_.env().now() >= *time_ + kStuckAfter)
    hold_->yield_all_but(awaited);
}

}  // namespace tessera::gateway
