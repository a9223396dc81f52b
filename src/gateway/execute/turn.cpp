#include "gateway/execute/turn.h"

#include <algorithm>

#include "tessera/tessera.hpp"

namespace tessera::gateway {
namespace {

constexpr Duration kStuckAfter = 5 * Turn::kPatience;
// If ordinary writes counted as slow, those of a busy key would come faster than they could take turns.
constexpr int kRoundTripsOfABusyKey = 32;

bool changes_key(const tessera_request& step) {
  return step.op == TESSERA_PUT || step.op == TESSERA_DELETE || step.op == TESSERA_UPDATE;
}

}  // namespace

bool Turn::take() {
  // Once for each command, or a stream of input and of closes could keep it waiting.
  if (!std::exchange(has_looked_, true) && std::exchange(has_new_input_, false))
    closes_ = shared_.closes.look();
  if (!shared_.closes.have_others_seen(closes_, connection_)) return false;
  closes_ = CloseWatch::kNone;
  if (!time_) time_ = backend_.env().now();
  return true;
}

Turn::Admission Turn::admit(const tessera_request& request, Time first_tried_at) {
  // The walk of a flush must find the keys that earlier writes may yet store.
  if (request.op == TESSERA_SCAN && has_looked_ && !has_begun_) {
    has_begun_ = take() && !shared_.unsettled.holds_any_before(*time_);
    if (!has_begun_) return Admission::kLater;
  }
  if (request.op == TESSERA_SCAN || request.op == TESSERA_SYNC) return Admission::kGranted;
  const auto steps =
      request.step_count > 0 ? std::span(request.steps, request.step_count) : std::span(&request, 1);
  const bool is_write = std::ranges::any_of(steps, changes_key);
  if (is_write) {
    if (!take()) return Admission::kLater;
    has_begun_ = true;
    if (hold_ && !hold_->stand_firm()) return Admission::kOvertaken;
  }
  if (shared_.unsettled.empty()) return Admission::kGranted;
  UnsettledKeys::Keys keys;
  for (const tessera_request& step : steps) keys.push_back(UnsettledKeys::key_of(view_of(step.key)));
  return shared_.unsettled.admit(keys, {connection_, time_.value_or(first_tried_at), is_write})
             ? Admission::kGranted
             : Admission::kLater;
}

void Turn::end() {
  time_.reset();
  hold_.reset();
  has_looked_ = has_begun_ = false;
}

void Turn::doubt(std::optional<UnsettledKeys::Hold>& hold, Time time, Doubt doubt,
                 const std::function<UnsettledKeys::Keys()>& keys) const {
  const bool has_left = doubt == Doubt::kLeft;
  const auto since = [&](Duration round_trip) {
    return has_left ? time : time + std::max(kPatience, kRoundTripsOfABusyKey * round_trip);
  };
  const UnsettledKeys::Terms terms{.since = since(backend_.best_round_trip()),
                                   .since_in_a_crowd = since(backend_.round_trip()),
                                   .bars_reads = has_left};
  if (!hold) hold.emplace(shared_.unsettled, connection_, keys(), terms);
  hold->tighten(terms);
}

void Turn::yield_if_stuck(const UnsettledKeys::Keys& awaited) {
  if (hold_ && hold_->key_count() > 1 && !has_begun_ && backend_.env().now() >= *time_ + kStuckAfter)
    hold_->yield_all_but(awaited);
}

}  // namespace tessera::gateway
