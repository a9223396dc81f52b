// What writes find among a key's request ids, and what they leave there. See format/id_list.h.
#include "base/check.h"
#include "client/write/lease.h"
#include "client/write/planner.h"

namespace tessera {
namespace {

constexpr Cause kTooManyIds{TESSERA_BUSY, "the key already remembers as many request ids as it can"};
// Beyond its request's deadline. If a trace has gone too soon, its write is unknown, as it would be without.
constexpr Duration kTraceLasts = 1min;

}  // namespace

// ---- Finding ----

// Returns the answer, if the request's id has been spent.
std::optional<Cause> Planner::answer_by_id(const Submission& request) {
  const IdUse use = find_use(ids(), request.id, request);
  if (use.by == IdUse::By::kNobody) return std::nullopt;
  if (use.by == IdUse::By::kOtherWrite && !TESSERA_MUTANT(any_write_is_a_repeat)) return kSpent;
  outcome().repeated = true;
  // The version of a later value would let a writer that has been replaced write again, and its number is
  // another caller's sum.
  if ((use.stored.wrote_value || TESSERA_MUTANT(repeat_any_version)) && state_.present) {
    outcome().version = version_;
    if (request.op == TESSERA_INCREMENT && state_.type == TESSERA_STRING && version_.slot != 0)
      outcome().counter = parse_counter(state_.value).value_or(0);
  }
  return Cause{};
}

bool Planner::was_declined(const Submission& request) const {
  return find_use(ids(), declined(request.id), request).by != IdUse::By::kNobody;
}

// A transaction's is that of its attempt, which a later write of the attempt can then look for.
uint32_t Planner::mark_of(const Submission& request) const {
  if (request.part == nullptr || request.part->role == Role::kDecline) return given_.sign().mark;
  const Word attempt = request.part->attempt->terms.id.word;
  return static_cast<uint32_t>(mix(attempt.low + attempt.high));
}

bool Planner::has_own_note(const Submission& request) const {
  return request.has_id && has_id(ids(), note_for(request.id, request.digest, mark_of(request)));
}

// ---- Room ----

Cause Planner::find_room_for_id(const Submission& request) const {
  if (!request.has_id || plan_.ids.size() + kEntriesOfAnId <= given_.max_request_ids) return {};
  return kTooManyIds;
}

// For entries that come with no new value.
Cause Planner::find_room_for_entries(uint32_t count) const {
  const size_t total = plan_.ids.size() + count;
  const bool fits = total <= given_.max_request_ids &&
                    (!guard_.pending() || find_room(state_.stored_bytes(), total).status == TESSERA_OK);
  return fits ? Cause{} : kTooManyIds;
}

// ---- Leaving ----

void Planner::add_id(const Submission& request, RequestId id, bool wrote_value) {
  note_later_write(plan_.ids);
  RequestId note = note_for(id, request.digest, mark_of(request));
  id.wrote_value = wrote_value;
  id.forget_at_s = note.forget_at_s = id_end_s(time_.latest_ms);
  plan_.ids.insert(plan_.ids.end(), {note, id});
  plan_.new_ids += kEntriesOfAnId;
  plan_.witness = note;
}

// For a request that leaves the value and its version as they are.
Cause Planner::add_only_id(const Submission& request, RequestId id) {
  if (given_.memory_full) return kFull;
  if (const Cause refusal = find_room_for_entries(kEntriesOfAnId); refusal.status != TESSERA_OK)
    return refusal;
  add_id(request, id, false);
  changed_ = true;
  return {};
}

// The answer stands only once the key remembers it, or a late attempt could still overturn it.
Cause Planner::decline(const Submission& request) {
  const Cause refusal = add_only_id(request, declined(request.id));
  return refusal.status != TESSERA_OK ? refusal : kKept;
}

// The client's earlier trace goes, since it has one write of a key under way at a time.
void Planner::add_trace(const Submission& request) {
  if (!outcome().awaits_fate || plan_.witness || TESSERA_MUTANT(write_leaves_no_trace)) return;
  const Signature own = given_.sign();
  std::erase_if(plan_.ids, [&](RequestId each) { return is_trace_of(each, own.client); });
  if (find_room_for_entries(1).status != TESSERA_OK) return;
  RequestId trace = trace_for(own.client, own.mark);
  trace.forget_at_s = (given_.now_ms / 1000) + ((request.deadline - request.submitted + kTraceLasts) / 1s);
  // The last place belongs to the id of the last write.
  plan_.ids.insert(plan_.ids.begin(), trace);
  plan_.witness = trace;
}

void Planner::remember_id(const Submission& request) {
  if (request.forgets_ids) return restore_ids(request);
  request.has_id ? add_id(request, request.id, true) : add_trace(request);
}

void Planner::restore_ids(const Submission& request) {
  // A key that was absent then, and is left so, has had nothing rolled back. It keeps its later ids.
  const bool adds =
      request.op == TESSERA_DELETE && request.condition == TESSERA_IF_ABSENT && !request.restored_ids.empty();
  // A lease's token has been given out, so it is not rolled back.
  const auto found = std::ranges::find_if(plan_.ids, token_in);
  const std::optional<RequestId> token = found != plan_.ids.end() ? std::optional(*found) : std::nullopt;
  if (!adds) plan_.ids.clear();
  plan_.new_ids = 0;
  // The backup's cluster may have had more room.
  const bool drops_notes = request.restored_ids.size() / sizeof(RequestId) > given_.max_request_ids;
  for (size_t end = request.restored_ids.size(); end > 0; end -= sizeof(RequestId)) {
    const auto id = load<RequestId>(&request.restored_ids[end - sizeof(RequestId)]);
    if (token && token_in(id) != 0) continue;
    if (drops_notes && !plan_.ids.empty() && is_note_of(id, plan_.ids.front())) continue;
    if ((adds && has_id(ids(), id)) || plan_.ids.size() >= given_.max_request_ids) continue;
    if (int64_t{id.forget_at_s} * 1000 > time_.earliest_ms) plan_.ids.insert(plan_.ids.begin(), id);
  }
  if (token && !adds && plan_.ids.size() < given_.max_request_ids)
    plan_.ids.insert(plan_.ids.begin(), *token);
}

void Plan::renew_ids(int64_t from_ms) {
  for (RequestId& id : std::span(ids).last(new_ids)) {
    id.forget_at_s = std::max<uint32_t>(id.forget_at_s, id_end_s(from_ms));
    if (ghost) expires_at_ms = std::max(expires_at_ms, int64_t{id.forget_at_s} * 1000);
  }
}

}  // namespace tessera
