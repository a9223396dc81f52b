// What each of a transaction's writes does to its key. The engine applies each plan atomically.
#include <algorithm>

#include "base/check.h"
#include "client/transaction/wait_list.h"
#include "client/write/planner.h"

namespace tessera {
namespace {

constexpr Cause kMet{kMetIntent, "another transaction holds the key"};
constexpr Cause kGone{kAborted, "another client took the transaction for dead, and ended it"};
constexpr Cause kTooLarge{TESSERA_INVALID,
                          "a key's old and new values together, or the list of keys, are more than this "
                          "cluster's log can take in one record"};

}  // namespace

Fate fate_of(const Intent& terms, const Guard& anchor, Word version) {
  if (anchor.has_decision_of(terms.id)) return Fate::kCommitted;
  if (anchor.has_intent_of(terms.id)) return anchor.intent->hides ? Fate::kChecking : Fate::kOpen;
  if (terms.ticket == Word{}) return Fate::kGone;
  // The ticket may come from a transaction that has committed, and has yet to finish this key.
  if (anchor.has_intent_of({terms.ticket}) && !TESSERA_MUTANT(ticket_of_intent))
    return anchor.intent->fenced ? Fate::kGone : Fate::kOpen;
  return version == terms.ticket && !anchor.fenced ? Fate::kOpen : Fate::kGone;
}

Cause Planner::apply_role(Submission& request) {
  const TransactionId id = request.attempt->terms.id;
  switch (request.role) {
    case Role::kCommit:
    case Role::kAlone:
      return commit(request);
    case Role::kFinish:
    case Role::kUndo:
      request.met_own_intent = resolve(id, request.role == Role::kFinish);
      return {};
    case Role::kFence:
      request.fate = fence(request.attempt->terms);
      return remembered(request) != nullptr ? repeat(request) : Cause{};
    case Role::kCollect:
      if (const auto made = std::ranges::find(guard_.decisions, id, &Decision::id);
          made != guard_.decisions.end()) {
        guard_.decisions.erase(made);
        changed_ = true;
      }
      return {};
    default:
      return place_intent(request);
  }
}

// Sets the step's outcome, and sets `next` if the step changes the key.
Cause Planner::evaluate_step(Submission& request, bool only_reads, std::optional<State>& next) const {
  StepOutcome& outcome = *request.outcome;
  outcome = {
      .contents = state_.contents(), .owner = state_.owner, .version = version_, .found = state_.present};
  if (only_reads || request.step_op == TESSERA_GET) return check_condition(request);
  const Cause cause = evaluate(request, request.step_op, next.emplace());
  if (cause.status != TESSERA_OK) {
    next.reset();
    return cause.status == TESSERA_ABSENT ? Cause{} : cause;
  }
  outcome = {.contents = {next->present, next->type, next->expires_at_ms},
             .version = next->present ? version_from(request.attempt->terms.id.word) : tessera_version{},
             .counter = request.result.counter,
             .found = true};
  return {};
}

bool Planner::fits(const Submission& request, uint64_t value_bytes, uint64_t id_count) const {
  const Record options{
      .type = 1, .expires_at_ms = 1, .key = request.key(), .kept_version = {1, 1}, .guard = "g"};
  const uint64_t ids = (id_count * sizeof(RequestId)) + sizeof(uint32_t);
  return frame_bytes(options.size() + value_bytes + ids + guard_.size()) <= given_.max_frame_bytes;
}

Cause Planner::place_intent(Submission& request) {
  Intent intent = request.attempt->terms;
  if (request.role == Role::kRewrite) {
    // Once a lock has been taken away, the key may have changed.
    if (!guard_.has_intent_of(intent.id) && !TESSERA_MUTANT(rewrite_lost_lock)) return kGone;
  } else if ((guard_.intent && !TESSERA_MUTANT(intent_over_intent)) ||
             request.attempt->standing->is_behind(request.hash)) {
    return kMet;
  }
  if (remembered(request) != nullptr) return repeat(request);
  std::optional<State> next;
  if (const Cause refusal = evaluate_step(request, request.role == Role::kLock, next);
      refusal.status != TESSERA_OK)
    return refusal;
  intent.changes = next.has_value();
  if (next) intent.next = next->contents();
  const std::optional<Intent> earlier = std::exchange(guard_.intent, intent);
  if (!fits(request, state_.value.size(), plan_.ids.size())) {
    guard_.intent = earlier;
    return guard_.decisions.empty() ? kTooLarge : Cause{kCrowded};
  }
  if (next) intent_owner_ = next->owner;
  changed_ = true;
  plan_.repeatable = false;
  return {};
}

Cause Planner::commit(Submission& request) {
  const Attempt& attempt = *request.attempt;
  const TransactionId id = attempt.terms.id;
  if (guard_.has_decision_of(id)) return {};
  if (remembered(request) != nullptr) return repeat(request);
  if (request.role == Role::kCommit && fate_of(attempt.terms, guard_, word_of(version_)) == Fate::kGone &&
      !TESSERA_MUTANT(blind_commit)) {
    const Cause refusal = guard_.intent ? Cause{} : check_condition(request);
    return refusal.status != TESSERA_OK ? refusal : kGone;
  }
  if (guard_.intent && guard_.intent->id != id) return kMet;

  std::optional<State> next;
  if (const Cause refusal = evaluate_step(request, false, next); refusal.status != TESSERA_OK) return refusal;
  const bool spends_id = request.has_id && attempt.spends_request_id;
  if (const Cause refusal = find_room_for_id(request); spends_id && refusal.status != TESSERA_OK)
    return refusal;
  const std::optional<Intent> lock = std::exchange(guard_.intent, std::nullopt);
  if (!attempt.decided_keys.empty()) {
    guard_.decisions.push_back({id, given_.now_ms, attempt.decided_keys});
    // Any write of a user must still fit beside the decisions.
    if (!fits(request, given_.max_value_bytes, given_.max_request_ids)) {
      guard_.decisions.pop_back();
      guard_.intent = lock;
      return guard_.decisions.empty() ? kTooLarge : Cause{kCrowded};
    }
  }
  changed_ = changed_ || lock || spends_id || !attempt.decided_keys.empty();
  if (next) replace(std::move(*next), version_from(id.word));
  if (spends_id) remember_id(request, false);
  plan_.repeatable = plan_.repeatable && spends_id;
  if (!next) expire_if_due();
  return {};
}

// Returns whether the intent was there.
bool Planner::resolve(TransactionId id, bool committed) {
  if (!guard_.intent || (guard_.intent->id != id && !TESSERA_MUTANT(blind_resolve))) return false;
  const Intent intent = *std::exchange(guard_.intent, std::nullopt);
  if (committed && intent.changes) {
    replace({intent.next, intent_owner_}, version_from(id.word));
    guard_.fenced = intent.fenced && !TESSERA_MUTANT(finish_drops_fence);
  }
  changed_ = true;
  expire_if_due();
  return true;
}

// Returns the attempt's fate before the fence.
Fate Planner::fence(const Intent& terms) {
  const Fate fate = fate_of(terms, guard_, word_of(version_));
  if (fate == Fate::kCommitted || fate == Fate::kGone) return fate;
  if (TESSERA_MUTANT(no_fence) || resolve(terms.id, false)) return fate;
  // This stops every attempt with that ticket, but only one of them could have committed.
  (guard_.has_intent_of({terms.ticket}) ? guard_.intent->fenced : guard_.fenced) = true;
  changed_ = true;
  return fate;
}

}  // namespace tessera
