// How a transaction learns that its request id has been used. Only its first key stores the id, but a repeat
// may name the keys in another order. So every key is searched, while the transaction holds it or its anchor.
#include "base/check.h"
#include "client/repeats.h"
#include "client/transaction/transaction.h"

namespace tessera {

void Transaction::give_id(Submission& write, size_t index) const {
  if (!request_->has_id || (index != 0 && TESSERA_MUTANT(only_first_key_has_id))) return;
  write.has_id = true;
  write.id = request_->id;
  write.digest = request_->digest;
  write.key_use = index == 0 ? KeyUse::kFirst : steps_[index].reads() ? KeyUse::kRead : KeyUse::kWritten;
  // The key may have forgotten the id since the transaction began, however young this write is.
  write.asked_at = TESSERA_MUTANT(each_write_is_young) ? host_.env.now() : request_->asked_at;
  write.asked_ms = TESSERA_MUTANT(each_write_is_young) ? 0 : request_->asked_ms;
}

void Transaction::note_request_id(const Part& ended) {
  repeated_ = repeated_ || ended.repeated;
  declined_ = declined_ || (ended.finding.met_decline && ended.cause.status <= TESSERA_CONFLICT);
  outlasted_id_ = outlasted_id_ || (ended.outlasted_id && ended.cause.status == TESSERA_UNKNOWN);
}

// This only spares a repeat its work. Its writes, or look_for_id(), have the last word.
bool Transaction::is_repeat(const Readings& readings) const {
  const Time now = host_.env.now();
  const std::optional<ClusterTime> time = host_.cluster.time().at(now, now);
  for (size_t index = 0; index < steps_.size() && time; ++index) {
    const IdUse use = find_use(readings[index].request_ids, request_->id, *write_of_step(index));
    if (use.by == IdUse::By::kEqualWrite && int64_t{use.stored.forget_at_s} * 1000 > time->latest_ms)
      return true;
  }
  return false;
}

// For keys that are only checked, and so get no write. Only a write can tell whether an id has run out.
Task<Cause> Transaction::look_where_id_shows(const Indexes& indexes, const Readings& readings) {
  WriteBatch looks(host_, deadline_, indexes.size());
  for (size_t i = 0; i < indexes.size() && !TESSERA_MUTANT(check_ignores_id); ++i) {
    const Bytes ids = readings[i].request_ids;
    if (has_id(ids, request_->id) || has_id(ids, declined(request_->id)))
      looks.add(write_of_step(indexes[i]), Role::kLook, current_.attempt);
  }
  if (looks.all().empty()) co_return Cause{};
  co_await looks.join();
  for (const Part& look : looks.all()) note_request_id(look);
  for (const Part& look : looks.all()) {
    if (look.cause.status != TESSERA_OK && !repeated_) co_return look.cause;
  }
  co_return declined_ && !repeated_ ? refuse(0, kDeclined) : Cause{};
}

// A refusal may be the work of an earlier try with the same id. That id was stored before the refusal.
Task<Cause> Transaction::look_for_id(Cause cause) {
  if ((cause.status >= TESSERA_UNAVAILABLE && cause.status != TESSERA_SPENT) ||
      TESSERA_MUTANT(refusal_hides_id))
    co_return cause;
  // The decline comes first. A try that has missed it holds one of the keys by then.
  const bool declines = verdict_ == TESSERA_DECLINE || is_final_limit(*request_, cause);
  Cause found = declines ? co_await look_at(Indexes(1, 0), Role::kDecline) : Cause{};
  Indexes others;
  for (size_t index = declines ? 1 : 0; index < steps_.size(); ++index) others.push_back(index);
  if (!repeated_ && !others.empty()) {
    if (const Cause more = co_await look_at(std::move(others), Role::kLook); more.status != TESSERA_OK)
      found = more;
  }
  co_return found.status != TESSERA_OK ? found : cause;
}

// Sets `repeated_`, or yields why it cannot tell that the id is unused.
Task<Cause> Transaction::look_at(Indexes indexes, Role role) {
  Cause found;
  for (bool has_waited = TESSERA_MUTANT(look_past_check); !indexes.empty(); has_waited = true) {
    WriteBatch looks(host_, deadline_, indexes.size());
    for (const size_t index : indexes) looks.add(write_of_step(index), role, current_.attempt);
    co_await looks.join();
    Indexes unsettled;
    for (size_t i = 0; i < indexes.size(); ++i) {
      const Cause cause = looks[i].cause;
      repeated_ = repeated_ || looks[i].repeated;
      if (cause.status > std::max(found.status, TESSERA_CONFLICT)) found = cause;
      if (!has_waited && looks[i].finding.fate == Fate::kChecking) unsettled.push_back(indexes[i]);
    }
    if (repeated_ || found.status != TESSERA_OK) break;
    for (const size_t index : unsettled) {
      std::optional<TransactionId> lost;
      const Cause cause = co_await resolver_.clear(steps_[index].key(), {deadline_}, lost);
      if (cause.status != TESSERA_OK) co_return cause;
    }
    indexes = std::move(unsettled);
  }
  co_return found;
}

}  // namespace tessera
