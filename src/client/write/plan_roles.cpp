// What each of a transaction's writes does to its key. The engine applies each plan atomically.
#include "base/check.h"
#include "base/probed_key.h"
#include "client/transaction/brief.h"
#include "client/write/lease.h"
#include "client/write/planner.h"

namespace tessera {
namespace {

constexpr Cause kMet{kMetIntent, "a transaction holds the key"};
constexpr Cause kEnded{kAborted, "another client took the transaction for dead, and ended it"};
constexpr Cause kAcrossALoss{kAborted, "a loss was accepted during the transaction"};
constexpr Cause kTooLarge{TESSERA_INVALID,
                          "a key's old and new values, or its value and the names of the other keys, are "
                          "over the limit of 4194304 bytes together"};

// Whether the key ends up the same, whatever it held.
bool replaces_anything(const Submission& request) {
  return request.forgets_ids ||
         (request.condition == TESSERA_ALWAYS &&
          (request.op == TESSERA_DELETE || (request.op == TESSERA_PUT && !request.keeps_expiry)));
}

}  // namespace

// ---- Users' writes ----

// Whether a user's write may go ahead on a key that has an intent.
Cause Planner::pass_intent(const Submission& request) {
  if (TESSERA_MUTANT(put_over_intent)) return {};
  if (!intent_is_lost_) return kMet;
  if (!replaces_anything(request)) return kFateLost;
  if (given_.memory_full && request.op == TESSERA_PUT) return kFull;
  TESSERA_PROBED_KEY(request.key());
  TESSERA_PROBE("lost intent replaced");
  guard_.intent.reset();
  replace({});
  return {};
}

// ---- Roles ----

Cause Planner::apply_role(const Submission& request) {
  findings_.emplace_back();
  const Role role = request.part->role;
  const Intent& terms = request.part->attempt->terms;
  switch (role) {
    case Role::kLock:
    case Role::kIntent:
    case Role::kRewrite:
      return place_intent(request);
    case Role::kCommit:
    case Role::kAlone:
      return commit(request);
    case Role::kFinish:
    case Role::kUndo:
      finding().met_own_intent = resolve(terms.id, role == Role::kFinish);
      break;
    case Role::kFence:
      finding().fate = has_own_note(request) ? Fate::kCommitted : fence(terms);
      break;
    case Role::kCollect:
      if (std::erase_if(guard_.decisions, [&](const Decision& made) { return made.id == terms.id; }) > 0)
        changed_ = true;
      break;
    case Role::kGiveUp:
      intent_is_lost_ = guard_.has_intent_of(terms.id);
      break;
    case Role::kDecline:
    case Role::kLook:
      return look_for_id(request);
  }
  return {};
}

Cause Planner::look_for_id(const Submission& request) {
  if (const std::optional<Cause> earlier = answer_by_id(request)) return *earlier;
  if (request.outlasted_id) return kOutlastedId;
  const bool declines = request.part->role == Role::kDecline;
  finding().met_decline = was_declined(request);
  // An attempt that hides its keys may have taken effect, and have yet to store the id in its anchor. One
  // with another anchor no longer sees a decline here.
  const bool is_unsettled = guard_.intent && (guard_.intent->anchor == request.key()
                                                  ? guard_.intent->hides
                                                  : (declines || finding().met_decline) &&
                                                        !TESSERA_MUTANT(decline_passes_an_intent));
  if (is_unsettled) finding().fate = Fate::kChecking;
  return declines && !finding().met_decline ? decline(request) : Cause{};
}

// For a step whose request id, if it has one, has not been spent.
Cause Planner::admit_step(const Submission& request) {
  if (request.outlasted_id) return kOutlastedId;
  finding().met_decline = was_declined(request);
  return finding().met_decline ? kDeclined : Cause{};
}

// Sets the step's outcome, and sets `next` if the step changes the key.
Cause Planner::evaluate_step(const Submission& request, bool only_reads, std::optional<State>& next) {
  const Part& part = *request.part;
  StepOutcome& step = finding().step.emplace(StepOutcome{
      .contents = state_.contents(), .owner = state_.owner, .version = version_, .found = state_.present});
  // A rewrite's value is what a function has made of the old one.
  const bool overwrites = part.step_op == TESSERA_PUT && part.role != Role::kRewrite &&
                          request.condition == TESSERA_ALWAYS && !request.keeps_expiry;
  step.holds_until_ms = overwrites ? 0 : ends_at_ms();
  outcome().wrote_last = state_.present && version_.slot == 0;
  if (only_reads || !is_write(part.step_op)) return check_condition(request);
  State changed;
  const Cause cause = evaluate(request, changed);
  if (cause.status != TESSERA_OK) return cause.status == TESSERA_ABSENT ? Cause{} : cause;
  step = {.contents = {changed.present,
                       part.step_op == TESSERA_LEASE ? lapse_of(changed.contents()) : changed.expires_at_ms},
          .version = changed.present ? version_from(part.attempt->terms.id.word) : tessera_version{},
          .counter = outcome().counter,
          .found = true,
          .holds_until_ms = step.holds_until_ms};
  outcome().wrote_last = false;
  next = std::move(changed);
  return {};
}

// Whether a record with the present guard would be within the limit that logs and segments are made for.
Cause Planner::find_room(uint64_t value_bytes, uint64_t id_count) const {
  const Record options{.expires_at_ms = 1, .kept_version = {1, 1}};
  const uint64_t lists = (id_count * sizeof(RequestId)) + guard_.size() + (2 * sizeof(uint32_t));
  if (frame_bytes(options.size() + given_.key_bytes + value_bytes + lists) <=
      largest_frame(given_.max_value_bytes, given_.max_request_ids))
    return {};
  return guard_.decisions.empty() ? kTooLarge : Cause{kCrowded};
}

Cause Planner::place_intent(const Submission& request) {
  const Role role = request.part->role;
  const Attempt& attempt = *request.part->attempt;
  if (const std::optional<Cause> earlier = answer_by_id(request)) return *earlier;
  if (const Cause refusal = admit_step(request); refusal.status != TESSERA_OK) return refusal;
  if (role == Role::kRewrite) {
    // Once a lock has been taken away, the key may have changed.
    if (!guard_.has_intent_of(attempt.terms.id) && !TESSERA_MUTANT(rewrite_lost_lock)) return kEnded;
  } else if ((guard_.intent && !TESSERA_MUTANT(intent_over_intent)) || (value_is_final_ && is_due()) ||
             (attempt.precedence != nullptr && attempt.precedence->is_behind(request.hash))) {
    return kMet;
  }
  if (attempt.is_brief && state_.value.size() > kMostBriefValueBytes) return kNotBrief;
  std::optional<State> next;
  if (const Cause refusal = evaluate_step(request, role == Role::kLock, next); refusal.status != TESSERA_OK)
    return refusal;
  if (given_.memory_full && !attempt.only_deletes) return kFull;

  Intent intent = attempt.terms;
  intent.changes = next.has_value();
  if (next) intent.next = next->contents();
  const std::optional<Intent> earlier = std::exchange(guard_.intent, intent);
  if (const Cause refusal = find_room(state_.value.size(), plan_.ids.size()); refusal.status != TESSERA_OK) {
    guard_.intent = earlier;
    return refusal;
  }
  if (next) intent_owner_ = next->owner;
  changed_ = true;
  intent_is_lost_ = false;
  // A second run could bring back a ticket that has been fenced.
  outcome().repeatable = false;
  return {};
}

// Whether the attempt may still commit, and may do so now.
Cause Planner::admit_commit(const Submission& request) const {
  const Attempt& attempt = *request.part->attempt;
  if (request.part->role == Role::kCommit &&
      fate_of(attempt.terms, guard_, word_of(version_), 0) == Fate::kGone && !TESSERA_MUTANT(blind_commit)) {
    const Cause refusal = guard_.intent ? Cause{} : check_condition(request);
    return refusal.status != TESSERA_OK ? refusal : kEnded;
  }
  // That loss may have taken one of its intents. See View::follow().
  if (request.part->role == Role::kCommit && given_.cluster_losses != attempt.cluster_losses &&
      !TESSERA_MUTANT(commit_across_a_loss))
    return kAcrossALoss;
  if (attempt.commit_by_ms != 0 && given_.now_ms > attempt.commit_by_ms) return kLateCommit;
  // The slot has been claimed by now. See Resolver::has_missed_its_commit().
  const int64_t by_ms = attempt.terms.commit_by_ms();
  if (by_ms != 0 && (!given_.time || std::max(time_.latest_ms, given_.expired_through_ms) > by_ms) &&
      !TESSERA_MUTANT(commit_after_its_time))
    return kSlowCommit;
  if ((guard_.intent && guard_.intent->id != attempt.terms.id) || value_is_final_) return kMet;
  // Another key may have been found expired by a clock that is ahead. See transaction/expiries.cpp.
  if (request.part->role == Role::kCommit && !guard_.intent &&
      ends_by(rivals_time_ms(time_, given_.horizon_ms)))
    return kEnded;
  return {};
}

Cause Planner::commit(const Submission& request) {
  const Attempt& attempt = *request.part->attempt;
  const TransactionId id = attempt.terms.id;
  if (guard_.has_decision_of(id)) return {};
  if (const std::optional<Cause> earlier = answer_by_id(request)) return *earlier;
  if (const Cause refusal = admit_step(request); refusal.status != TESSERA_OK) return refusal;
  if (const Cause refusal = admit_commit(request); refusal.status != TESSERA_OK) return refusal;

  std::optional<State> next;
  if (const Cause refusal = evaluate_step(request, false, next); refusal.status != TESSERA_OK) return refusal;
  const bool spends_id = request.has_id && attempt.writes;
  if (const Cause refusal = find_room_for_id(request); spends_id && refusal.status != TESSERA_OK)
    return refusal;
  if (spends_id && given_.memory_full && given_.current == nullptr) return kFull;
  const bool decides = !attempt.decided_keys.empty();
  const std::optional<Intent> lock = std::exchange(guard_.intent, std::nullopt);
  if (decides) guard_.decisions.push_back({id, attempt.decided_ms, attempt.decided_keys});
  if (guard_.pending() &&
      find_room((next ? *next : state_).stored_bytes(), plan_.ids.size() + (spends_id ? kEntriesOfAnId : 1))
              .status != TESSERA_OK) {
    if (decides) guard_.decisions.pop_back();
    guard_.intent = lock;
    return guard_.decisions.empty() ? kTooLarge : Cause{kCrowded};
  }

  finding().met_leftovers =
      guard_.pending() &&
      std::abs(attempt.decided_ms - guard_.decisions.front().made_ms) >= kAbandonedAfterMs;
  changed_ = changed_ || lock || spends_id || decides;
  if (next || is_due()) write_for(id, std::move(next).value_or(State{}));
  if (spends_id) add_id(request, request.id, false);
  outcome().awaits_fate = attempt.awaits_fate && attempt.writes;
  add_trace(request);
  take_last_place();
  outcome().repeatable = spends_id;
  return {};
}

// Returns whether the intent was there.
bool Planner::resolve(TransactionId id, bool committed) {
  if (!guard_.intent || (guard_.intent->id != id && !TESSERA_MUTANT(blind_resolve))) return false;
  const Intent intent = *guard_.intent;
  guard_.intent.reset();
  if (committed && intent.changes) {
    write_for(id, {intent.next.present, intent.next.expires_at_ms, intent.next.value, intent_owner_,
                   intent.next.type});
    guard_.fenced = intent.fenced && !TESSERA_MUTANT(finish_drops_fence);
  }
  changed_ = true;
  // A restore from the archive tells a finish from an undo by the value that it leaves.
  value_is_final_ = value_is_final_ || (intent.changes && given_.is_archived);
  if (value_is_final_) held_up_ = kMetIntent;
  if (!value_is_final_ && is_due()) replace({});
  return true;
}

// Returns the attempt's fate before the fence.
Fate Planner::fence(const Intent& terms) {
  const Fate fate = fate_of(terms, guard_, word_of(version_), 0);
  if (fate >= Fate::kCommitted || TESSERA_MUTANT(fence_does_nothing) || resolve(terms.id, false)) return fate;
  // This stops every attempt with that ticket, but only one of them could have committed.
  (guard_.intent && guard_.intent->id.word == terms.ticket ? guard_.intent->fenced : guard_.fenced) = true;
  changed_ = true;
  return fate;
}

void Planner::write_for(TransactionId id, State next) {
  replace(std::move(next));
  if (state_.present) version_ = version_from(id.word);
}

// The rest of the plan is complete.
void Planner::add_guard() {
  if (guard_.pending()) {
    guard_.expires_at_ms = std::exchange(plan_.expires_at_ms, kPendingExpiry);
  } else if (find_room(plan_.value.size(), plan_.ids.size()).status == TESSERA_OK) {
    guard_.expires_at_ms = plan_.expires_at_ms;
  } else {
    // The very largest record has no room for a fence. A new version ends the ticket too.
    plan_.kept_version = {};
    guard_.fenced = false;
    if (guard_.type == TESSERA_STRING) return;
  }
  plan_.extensions = guard_.encode();
}

}  // namespace tessera
