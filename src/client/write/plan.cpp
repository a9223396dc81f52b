#include "client/write/plan.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "client/collections.h"
#include "client/pages/pages.h"
#include "client/write/lease.h"
#include "client/write/planner.h"
#include "format/loss.h"
#include "format/open_load.h"

namespace tessera {
namespace {

Buffer copy_of(Bytes bytes) {
  Buffer buffer(bytes.size());
  append(buffer.data(), bytes);
  return buffer;
}

// Whether it may be a command on a collection, as the library or the gateway runs one by itself.
bool is_command(const Submission& request) {
  return request.op == TESSERA_COLLECTION_CHANGE ||
         (request.op == TESSERA_UPDATE && request.is_own && !request.internal);
}

tessera_op op_of(const Submission& request) {
  return request.part != nullptr ? request.part->step_op : request.op;
}

}  // namespace

// Only what an increment would write: no sign or zeros in front, and no spaces.
std::optional<int64_t> parse_counter(Bytes text) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || std::to_string(number) != text)
    return std::nullopt;
  return number;
}

Planner::Planner(const PlanInput& input, Planned& planned)
    : given_(input),
      time_(input.time.value_or(
          ClusterTime{TESSERA_MUTANT(estimate_drops_ids) ? input.estimate_ms : 0, input.estimate_ms})),
      plan_(planned.plan),
      outcomes_(planned.outcomes),
      findings_(planned.findings) {
  if (given_.current == nullptr) return;
  const Record& record = given_.current->record;
  given_.replayed_ids.for_each_living_id(record, time_.earliest_ms,
                                         [this](RequestId id) { plan_.ids.push_back(id); });
  if (!record.extensions.empty()) [[unlikely]] {
    guard_ = guard_of(record);
    intent_owner_ = given_.current->bytes;
  }
  const int64_t expires_at_ms = guard_.pending() ? guard_.expires_at_ms : record.expires_at_ms;
  marked_until_ms_ = marked_until_ms(record);
  if (!record.ghost) state_ = {true, expires_at_ms, record.value, given_.current->bytes, guard_.type};
  if (state_.present || marked_until_ms_ != 0) version_ = given_.version;
  // An expired key is deleted before anyone is told that it is absent, or a slower clock could bring it back.
  // But a transaction has tested the value under its intent.
  const int64_t ends_at_ms = marked_until_ms_ != 0 ? marked_until_ms_ : expires_at_ms;
  if (ends_at_ms != 0 && ends_at_ms <= given_.expired_through_ms && !guard_.intent) replace({});
  if (state_.expires_at_ms != 0 && !guard_.intent) takes_effect_by_ms_ = state_.expires_at_ms;
}

bool Planner::may_expire_unpublished() const {
  const bool has_just_written = last_writer_ == outcomes_.size() - 1 || outcomes_.back().wrote_last;
  return has_just_written && ends_by(std::max(takes_effect_by_ms_ - 1, time_.latest_ms));
}

void Planner::replace(State next) {
  if (is_due()) plan_.expired_ms = std::max(plan_.expired_ms, ends_at_ms());
  state_ = next.present ? std::move(next) : State{};
  version_ = {};
  marked_until_ms_ = 0;
  guard_.fenced = false;
  guard_.type = state_.type;
  note_later_write(plan_.ids);
  changed_ = true;
  if (TESSERA_MUTANT(replaced_value_gets_version)) state_since_ = last_writer_.value_or(0);
  for (size_t i = state_since_; i < outcomes_.size(); ++i) outcomes_[i].wrote_last = false;
  if (!outcomes_.empty()) state_since_ = outcomes_.size() - 1;
}

void Planner::apply(const Submission& request) {
  if (state_.type != TESSERA_STRING || !parking_.empty()) [[unlikely]]
    prepare_head(is_command(request));
  outcomes_.emplace_back();
  if (request.part != nullptr) [[unlikely]] {
    outcome().cause = apply_role(request);
    return;
  }
  // A write that waits for room in its head waits for the client's own merges.
  const tessera_status held_up = held_up_ == kLacksPages && request.internal ? TESSERA_OK : held_up_;
  if (held_up == kLacksPages) [[unlikely]]
    rehearse(request);
  outcome().cause = held_up == TESSERA_OK && guard_.intent ? pass_intent(request) : held_up;
  if (outcome().cause.status == TESSERA_OK) apply_plain(request);
  if (outcome().cause.status >= kLacksPages) held_up_ = outcome().cause.status;
}

// Only commands know of parked changes.
void Planner::prepare_head(bool for_command) {
  if (state_.type == TESSERA_STRING || !collection::is_paged(state_.value)) return parking_.clear();
  const auto type = static_cast<tessera_type>(state_.type);
  const bool parks = for_command && changed_ && !guard_.pending();
  if (parks ? state_.value.size() <= head_bytes_ + given_.pages->thresholds().unparked_bytes() ||
                  !collection::PagedHead::in(state_.value)
            : parking_.empty())
    return;
  state_.owner = copy_of(parks ? parking_.park(type, state_.value) : parking_.unpark(type, state_.value));
  state_.value = state_.owner.bytes();
  head_bytes_ = parks ? state_.value.size() : 0;
}

// Runs a command that is held up, only so that the pages which it misses are fetched with those of the first.
void Planner::rehearse(const Submission& request) {
  constexpr int kMostIdleRehearsals = 8;
  if (!is_command(request) || idle_rehearsals_ == kMostIdleRehearsals || state_.type == TESSERA_STRING)
    return;
  const size_t wanted = given_.pages->count_wanted(request.key());
  State discarded = state_;
  change(request, discarded);
  idle_rehearsals_ = given_.pages->count_wanted(request.key()) > wanted ? 0 : idle_rehearsals_ + 1;
}

Cause Planner::judge_run(const Submission& request) const {
  return given_.pages->judge_run(request.key(), state_.value, given_.memory_full);
}

// A write that replaces the pages needs none of them, and a merge changes no entry.
Cause Planner::await_sound_pages(const Submission& request, const State& next) const {
  const bool changes = next.value.data() != state_.value.data() || next.expires_at_ms != state_.expires_at_ms;
  if (!changes || next.type == TESSERA_STRING || !collection::is_paged(next.value) || request.internal)
    return {};
  return given_.pages->judge_change(request.key(), state_.value, given_.cluster_losses);
}

inline void Planner::apply_plain(const Submission& request) {
  const bool marks = request.op == TESSERA_MARK;
  const std::optional<Cause> earlier = request.has_id ? answer_by_id(request) : std::nullopt;
  const Cause cause = marks ? mark(request) : earlier ? *earlier : attempt(request);
  // A plain put does not read the record, which may be a mark, so its refusal names no version.
  if ((state_.present || marks) && cause.status != TESSERA_FULL && cause.status != TESSERA_UNKNOWN &&
      !earlier)
    outcome().version = version_;
  outcome().expires_at_ms = request.op == TESSERA_LEASE ? lapse_of(state_.contents()) : state_.expires_at_ms;
  if (cause.status != TESSERA_OK) outcome().counter = 0;
  outcome().cause = cause;
}

Cause Planner::attempt(const Submission& request) {
  if (request.outlasted_id) return kOutlastedId;
  if (given_.refills && given_.current != nullptr && !intent_is_lost_) return keep_from_refill(request);
  State next;
  const Cause verdict = evaluate(request, next);
  if (next.declined && request.has_id && !was_declined(request) && !TESSERA_MUTANT(decline_is_not_stored))
    return decline(request);
  if (request.has_id && is_final_limit(request, verdict) && !was_declined(request)) {
    const Cause declining = decline(request);
    return declining.status == kKept.status ? verdict : declining;
  }
  if (next.spends_id && request.has_id)
    return was_declined(request) ? kDeclined : add_only_id(request, request.id);
  if (verdict.status != TESSERA_OK) return verdict;
  // With an id it is stored even so, or a late attempt could do what its caller was told had not been done.
  if (request.op == TESSERA_COLLECTION_CHANGE && next.value.data() == state_.value.data() &&
      next.expires_at_ms == state_.expires_at_ms &&
      (!request.has_id || TESSERA_MUTANT(idle_command_keeps_its_id)))
    return {};
  if (was_declined(request) && !TESSERA_MUTANT(declined_id_applies)) return kDeclined;
  if (const Cause refusal = find_room_for_id(request); refusal.status != TESSERA_OK) return refusal;
  if (guard_.pending() && find_room(next.stored_bytes(), given_.max_request_ids).status != TESSERA_OK)
    return kCrowded;
  replace(std::move(next));
  remember_id(request);
  take_last_place();
  outcome().wrote_last = state_.present;
  // A restored head may have been dropped since, and its pages swept.
  const bool names_pages = state_.type != TESSERA_STRING && collection::is_paged(state_.value);
  outcome().repeatable = request.has_id || (request.forgets_ids && !names_pages);
  return {};
}

// The record may be from a newer backup, which had no request ids.
Cause Planner::keep_from_refill(const Submission& request) {
  if (request.op != TESSERA_DELETE || request.restored_ids.empty() || !guard_.empty()) return kNotLost;
  const size_t before = plan_.ids.size();
  restore_ids(request);
  for (RequestId& id : std::span(plan_.ids.data(), plan_.ids.size() - before)) id.wrote_value = false;
  changed_ = changed_ || plan_.ids.size() > before;
  return kNotLost;
}

// An earlier request that changed nothing would run again on top of this one.
void Planner::take_last_place() {
  for (size_t i = last_writer_ ? *last_writer_ + 1 : 0; i < outcomes_.size(); ++i)
    outcomes_[i].repeatable = outcomes_[i].repeated || TESSERA_MUTANT(replan_refusals);
  last_writer_ = outcomes_.size() - 1;
}

void Planner::finish() {
  if (!changed_) return;
  if (!parking_.empty()) prepare_head(false);
  plan_.kind = Plan::Kind::kRecord;
  plan_.kept_version = version_;
  if (state_.present) {
    plan_.value = state_.value;
    plan_.value_owner = std::move(state_.owner);
    plan_.expires_at_ms = state_.expires_at_ms;
  } else {
    plan_.ghost = true;
    plan_.expires_at_ms = marked_until_ms_;
    if (given_.open_load != 0) [[unlikely]]
      note_open_load();
    // The record may outlast the mark, for the sake of its request ids.
    if (marked_until_ms_ != 0) {
      plan_.value_owner = copy_of(bytes_of(marked_until_ms_));
      plan_.value = plan_.value_owner.bytes();
    }
    for (const RequestId& id : plan_.ids)
      plan_.expires_at_ms = std::max(plan_.expires_at_ms, int64_t{id.forget_at_s} * 1000);
    if (plan_.expires_at_ms == 0 && guard_.empty())
      plan_ = {.kind = given_.current != nullptr ? Plan::Kind::kTombstone : Plan::Kind::kNothing,
               .expired_ms = plan_.expired_ms};
  }
  if (!guard_.empty() || guard_.type != TESSERA_STRING) add_guard();
}

void Planner::note_open_load() {
  const RequestId entry = deleted_during(given_.open_load, given_.now_ms);
  if (given_.current != nullptr && has_lived_during(given_.open_load, given_.current->record) &&
      !has_id(ids(), entry) && plan_.ids.size() < given_.max_request_ids)
    plan_.ids.insert(plan_.ids.begin(), entry);
}

// A mark that stands is left alone, so that those who mark one key do not end each other's marks.
Cause Planner::mark(const Submission& request) {
  if (version_.slot != 0) return {};
  if (!state_.present && given_.memory_full) return kFull;
  if (!state_.present && marked_until_ms_ == 0) marked_until_ms_ = expiry_of(request, time_.latest_ms);
  changed_ = true;
  outcome().wrote_last = true;
  return {};
}

// A life counts from the latest that the time may be. A transaction's writes are planned at different times,
// and share one.
int64_t Planner::start_of_life(const Submission& request) const {
  const bool is_alone = request.part == nullptr || request.part->role == Role::kAlone;
  return is_alone || TESSERA_MUTANT(life_from_each_write) ? time_.latest_ms
                                                          : request.part->attempt->lives_from_ms;
}

// Works out the state that the request would leave.
Cause Planner::evaluate(const Submission& request, State& next) {
  if (const Cause refusal = check_condition(request); refusal.status != TESSERA_OK) return refusal;
  next = state_;
  if (!request.keeps_expiry) next.expires_at_ms = expiry_of(request, start_of_life(request));
  if (const Cause refusal = change(request, next); refusal.status != TESSERA_OK) return refusal;
  const bool has_no_life = !request.keeps_expiry && request.expiry_is_relative && request.expires_at_ms <= 0;
  if (!next.present || has_no_life) next = {};
  if (const Cause refusal = check_format(next); refusal.status != TESSERA_OK) return refusal;
  if (state_.type != TESSERA_STRING) [[unlikely]] {
    if (const Cause lack = await_sound_pages(request, next); lack.status != TESSERA_OK) return lack;
  }
  if (next.expires_at_ms != 0 && next.expires_at_ms <= time_.earliest_ms)
    plan_.expired_ms = std::max(plan_.expired_ms, std::exchange(next, {}).expires_at_ms);
  // A change of the expiry alone is how an operator makes room, whichever call it comes through. Each request
  // id would grow the record, though. The release of a lease only shortens it.
  const bool is_holder = op_of(request) == TESSERA_LEASE && request.delta != 0;
  const bool shrinks = next.type != TESSERA_STRING && next.type == state_.type && !request.has_id &&
                       collection::shrinks(state_.value, next.value);
  if (next.present && given_.memory_full && !is_holder && !request.only_empties && !shrinks &&
      (!state_.present || op_of(request) == TESSERA_PUT || request.has_id || next.value != state_.value))
    return kFull;
  // A value that has already expired stores nothing but its request id, which would still take a record.
  if (!state_.present && given_.memory_full && request.has_id) return kFull;
  return {};
}

// Programs of level 4 would take a head for a string, and a hidden key for damage.
Cause Planner::check_format(const State& next) const {
  const uint64_t hidden_bytes = given_.key_bytes > kMaxKeyBytes ? kHiddenKeyTailBytes : 0;
  if (next.type == TESSERA_STRING && hidden_bytes == 0) return {};
  if (given_.level < kCollectionsLevel && !TESSERA_MUTANT(typed_value_at_level_4))
    return {TESSERA_INVALID, kNeedsLevel5};
  if (next.stored_bytes() + parking_.bytes() + sizeof(uint32_t) + hidden_bytes > given_.max_value_bytes)
    return {TESSERA_INVALID, "the value is too large for a record"};
  return {};
}

Cause Planner::change(const Submission& request, State& next) {
  const tessera_op op = op_of(request);
  if (op == TESSERA_COLLECTION_CHANGE) return change_collection(request, next);
  const bool takes_heads = op == TESSERA_PUT || op == TESSERA_DELETE || op == TESSERA_EXPIRE ||
                           (op == TESSERA_UPDATE && request.is_own);
  if (state_.type != TESSERA_STRING && !takes_heads) return kNoString;
  uint8_t type = request.type;
  const auto set = [&](Buffer owner, Bytes value) {
    next = {true, next.expires_at_ms, value, std::move(owner), type};
    return Cause{};
  };
  const auto set_copy = [&set](Bytes value) {
    const Buffer copy = copy_of(value);
    return set(copy, copy.bytes());
  };
  switch (op) {
    case TESSERA_PUT:
      return set(request.data, request.value());
    case TESSERA_DELETE:
      next.present = false;
      return state_.present || request.forgets_ids ? Cause{} : kAbsent;
    case TESSERA_EXPIRE:
      return state_.present ? Cause{} : kAbsent;
    case TESSERA_INCREMENT: {
      const auto number = state_.present ? parse_counter(state_.value) : 0;
      if (!number) return {TESSERA_INVALID, "the value is not a 64-bit decimal integer"};
      if (__builtin_add_overflow(*number, request.delta, &outcome().counter)) {
        return {TESSERA_INVALID, "the counter would overflow"};
      }
      return set_copy(std::to_string(outcome().counter));
    }
    case TESSERA_LEASE:
      return change_lease(request, next);
    default: {
      tessera_item item = item_of(state_.contents(), version_, time_);
      const bool has_head = state_.type != TESSERA_STRING;
      if (has_head) given_.pages->cache().begin_run(&parking_);
      const tessera_action action = request.update(request.update_context, &item);
      if (const Cause lack = has_head ? judge_run(request) : Cause{}; lack.status != TESSERA_OK) return lack;
      const uint32_t wishes = request.is_own ? item.reserved_type : 0;
      outcome().awaits_fate = (wishes & kAwaitsItsFate) != 0;
      if (action == TESSERA_REMOVE) {
        next.present = false;
        return state_.present ? Cause{} : kAbsent;
      }
      next.declined = action == TESSERA_DECLINE;
      next.spends_id = action == TESSERA_KEEP && (wishes & kSpendsItsId) != 0;
      if (action != TESSERA_WRITE) return kKept;
      if (const Cause misuse = check_item(item, given_.max_value_bytes); misuse.status != TESSERA_OK)
        return misuse;
      if (request.keeps_expiry) next.expires_at_ms = item.expires_at_ms;
      if (request.is_own) type = static_cast<uint8_t>(item.reserved_type);
      return set_copy({item.value.data, item.value.size});
    }
  }
}

Cause Planner::change_collection(const Submission& request, State& next) {
  given_.pages->cache().begin_run(&parking_);
  const CommandEffect effect = run_command(request, state_.contents(), *given_.pages);
  if (const Cause lack = judge_run(request); lack.status != TESSERA_OK) return lack;
  if (!effect.changes) return effect.cause;
  const Buffer head = copy_of(effect.head);
  next = {!effect.head.empty(), next.expires_at_ms, head.bytes(), head, effect.type};
  return {};
}

Cause Planner::change_lease(const Submission& request, State& next) {
  const auto last = std::ranges::find_if(plan_.ids, token_in);
  const bool knows_last = last != plan_.ids.end();
  const LeasePlan lease = plan_lease(request, state_.contents(), time_.earliest_ms, start_of_life(request),
                                     std::max(knows_last ? token_in(*last) + 1 : 0, given_.now_ms * 1000),
                                     static_cast<int64_t>(given_.cluster_losses >> kLossCountBits));
  if (lease.cause.status != TESSERA_OK) return lease.cause;
  if (lease.token_is_new) {
    if (knows_last) {
      plan_.ids.erase(last);
    } else if (const Cause refusal = find_room_for_entries(1); refusal.status != TESSERA_OK) {
      return refusal;
    }
    // The last place belongs to the id of the last write.
    plan_.ids.insert(plan_.ids.begin(), id_of_token(lease.token, given_.now_ms));
    plan_.token_made_ms = given_.now_ms;
  }
  outcome().counter = lease.token;
  const Buffer value = copy_of(lease.value);
  next = {true, lease.expires_at_ms, value.bytes(), value};
  return {};
}

Cause check_condition(const Submission& request, bool present, tessera_version version) {
  if (request.condition == TESSERA_IF_ABSENT && present) return {TESSERA_CONFLICT, "the key has a value"};
  if (request.condition == TESSERA_IF_PRESENT && !present) return {TESSERA_CONFLICT, "the key has no value"};
  if (request.condition == TESSERA_IF_VERSION && !same_version(request.version, version))
    return {TESSERA_CONFLICT, "the key is not at that version"};
  return {};
}

tessera_item item_of(const KeyContents& contents, tessera_version version, ClusterTime time) {
  return {.present = contents.present ? 1 : 0,
          .value = {contents.value.data(), contents.value.size()},
          .expires_at_ms = contents.expires_at_ms,
          .version = version,
          .earliest_ms = time.earliest_ms,
          .latest_ms = time.latest_ms,
          .reserved_type = contents.type};
}

Cause check_item(const tessera_item& item, uint64_t max_value_bytes) {
  if (item.value.size > max_value_bytes)
    return {TESSERA_INVALID, "the new value is over the limit of 4194304 bytes"};
  if (item.value.size != 0 && item.value.data == nullptr)
    return {TESSERA_INVALID, "the new value has a size but no data"};
  return {};
}

int64_t expiry_of(const Submission& request, int64_t now_ms) {
  if (!request.expiry_is_relative) return request.expires_at_ms;
  int64_t time = 0;
  return __builtin_add_overflow(now_ms, request.expires_at_ms, &time) ? INT64_MAX
                                                                      : std::max<int64_t>(time, 1);
}

Planned make_plan(const List<Submission>& requests, const PlanInput& input) {
  Planned planned;
  Planner planner(input, planned);
  // A plain put replaces an expired value as it would any other.
  const bool ignores_past = !input.memory_full && all_blind(requests);
  bool& lacks_time = planned.plan.lacks_time;
  lacks_time =
      !input.time && (std::ranges::any_of(requests, needs_time) || (planner.expires() && !ignores_past));
  for (auto request = requests.begin(); request != requests.end() && !lacks_time; ++request) {
    planner.apply(*request);
    // Only its function's answer shows whether an update starts a lifetime.
    lacks_time = !input.time && planner.expires();
    const bool may_be_slow = request->op == TESSERA_UPDATE || request->op == TESSERA_COLLECTION_CHANGE;
    if (may_be_slow && input.has_taken_too_long && input.has_taken_too_long()) break;
    // The next plan judges such a value by a time after the publish.
    const auto next = std::next(request);
    const bool is_seen =
        next != requests.end() && (input.memory_full || next->part != nullptr || !is_blind(*next));
    if (input.may_end_early && is_seen && planner.may_expire_unpublished() &&
        !TESSERA_MUTANT(plan_outlives_its_value))
      break;
  }
  if (lacks_time) {
    planned.outcomes.clear();
    return planned;
  }
  planner.finish();
  // With full memory some are refused, so what is written may be only the old record's expiry.
  planned.plan.blind = ignores_past && !planned.plan.extensions;
  // Plain puts that leave a value show nothing of any that has expired.
  if (planned.plan.blind && !planned.plan.ghost && planned.plan.kind == Plan::Kind::kRecord)
    planned.plan.expired_ms = 0;
  planned.plan.memory_full = input.memory_full;
  planned.plan.requests = static_cast<uint32_t>(planned.outcomes.size());
  return planned;
}

}  // namespace tessera
