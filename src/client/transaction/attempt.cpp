// One attempt to commit a transaction. It has four phases:
//
//   1. The anchor gets a ticket. That is the version which the user's condition names, or else an intent.
//   2. Every other key gets an intent, unless it is only checked for its version. Those are read afterwards.
//   3. One write of the anchor commits, if the ticket still holds.
//   4. In the background the intents are finished or undone, and then the decision is collected.
#include "base/check.h"
#include "client/transaction/transaction.h"

namespace tessera {
namespace {

constexpr Duration kBetweenLooksAtALostKey = 500ms;
// A life may be too short for any attempt.
constexpr int kMostLateCommits = 2;
// That is under a second, unless this client's writes are slow.
constexpr int kPatiencesToCommit = 6;

constexpr Cause kInterrupted{kAborted, "a fault interrupted the transaction"};
constexpr Cause kUnknownCommit{TESSERA_UNKNOWN,
                               "a fault interrupted the commit, and it may have been applied"};
constexpr Cause kPartlyArchived{
    TESSERA_INVALID,
    "a transaction may not change both archived keys and others, since a restore would tear it"};
constexpr Cause kIdNotArchived{TESSERA_INVALID,
                               "the first key remembers the request id, so put an archived key first in a "
                               "transaction that changes archived keys"};
constexpr Cause kOnlyIdArchived{TESSERA_INVALID,
                                "the first key remembers the request id, so put no archived key first in a "
                                "transaction that changes other keys"};
constexpr Cause kPrefixesChanged{kAborted, "the archive's prefixes have changed"};

bool is_check(const Step& step) { return step.reads() && step.request->condition == TESSERA_IF_VERSION; }

// Such a life must not begin before the test, which may wait for long. So the key is locked first.
bool begins_a_life_on_a_test(const Step& step) {
  const Submission& request = *step.request;
  const bool tests = request.op == TESSERA_PUT
                         ? request.condition == TESSERA_IF_ABSENT || request.condition == TESSERA_IF_PRESENT
                         : request.op != TESSERA_LEASE || request.delta == 0;
  return request.expiry_is_relative && tests && !TESSERA_MUTANT(life_from_before_the_test);
}

// A ticket must end with the commit, so the step must be sure to change the version.
bool gives_ticket(const Step& step) {
  const Submission& request = *step.request;
  return request.condition == TESSERA_IF_VERSION && request.version.slot != 0 &&
         (request.op == TESSERA_PUT || request.op == TESSERA_INCREMENT);
}

}  // namespace

Task<Cause> Transaction::attempt_steps() {
  // The anchor remembers the request id, and users choose it by the order of the steps.
  auto chosen = steps_.begin();
  if (!request_->has_id) {
    chosen = std::ranges::find_if(steps_, gives_ticket);
    if (chosen == steps_.end()) chosen = std::ranges::find(steps_, false, &Step::reads);
  }
  const size_t anchor = chosen - steps_.begin();
  if (steps_.size() == 1) {
    begin_attempt(anchor, {}, false);
    co_return co_await commit(Role::kAlone);
  }
  if (!may_anchor(anchor) && !co_await await_anchor(anchor)) co_return refuse(anchor, kNoAnswer);
  Indexes intents;
  Indexes checks;
  Indexes locks;
  for (size_t index = 0; index < steps_.size(); ++index) {
    const Step& step = steps_[index];
    if (index != anchor)
      (is_check(step) ? checks : begins_a_life_on_a_test(step) ? locks : intents).push_back(index);
  }
  // The keys are checked before the commit, and nobody may read the others in between.
  const bool hides = (!checks.empty() && !TESSERA_MUTANT(checks_hide_nothing)) || may_outlast_a_value();
  // A ticket that has been fenced stays so.
  const bool has_ticket = gives_ticket(*chosen) && !hides && endings_ == 0 && may_skip_lock(anchor);
  begin_attempt(anchor, has_ticket ? word_of(chosen->request->version) : Word{}, hides);

  Cause cause;
  const auto goes_on = [&] { return cause.status == TESSERA_OK && !repeated_; };
  if (!has_ticket) cause = co_await lock_anchor();
  if (std::ranges::any_of(steps_, [](const Step& step) { return step.request->expiry_is_relative; })) {
    if (goes_on()) cause = co_await send(Role::kLock, locks);
    if (goes_on()) cause = co_await begin_lives();
    if (goes_on()) cause = co_await send(Role::kRewrite, std::move(locks));
  }
  if (goes_on()) cause = co_await send(Role::kIntent, std::move(intents));
  if (goes_on() && !checks.empty() && !TESSERA_MUTANT(commit_unchecked))
    cause = co_await check(std::move(checks), holder());
  if (goes_on()) cause = co_await commit(Role::kCommit);
  co_return cause;
}

Task<Cause> Transaction::begin_lives() {
  const std::optional<ClusterTime> time = co_await resolver_.await_time(deadline_);
  if (!time) co_return kNoTime;
  current_.attempt.lives_from_ms = time->latest_ms;
  for (const Step& step : steps_) {
    if (step.request->expiry_is_relative) note_life(time->latest_ms, step.request->expires_at_ms);
  }
  co_return Cause{};
}

void Transaction::note_life(int64_t from_ms, int64_t life_ms) {
  if (life_ms <= 0 || late_commits_ >= kMostLateCommits || TESSERA_MUTANT(commit_outlasts_its_life)) return;
  commit_by_ms_ = std::min(commit_by_ms_.value_or(INT64_MAX), from_ms + (life_ms / 4));
}

// For keys that change too often to be read and then tested. It locks them all, and reads each as it does so.
Task<Cause> Transaction::attempt_under_locks() {
  TESSERA_PROBE("transaction read under locks");
  std::optional<ClusterTime> time;
  if (function_ != nullptr) {
    reset_steps();
    time = co_await resolver_.await_time(deadline_);
    if (!time) co_return kNoTime;
  }
  // It may come to change any of its keys, and an archived anchor will do for all of them.
  const auto archived =
      std::ranges::find_if(steps_, [this](const Step& step) { return kept_by(step) != nullptr; });
  const size_t anchor = request_->has_id || archived == steps_.end() || TESSERA_MUTANT(any_key_anchors)
                            ? 0
                            : archived - steps_.begin();
  if (!co_await await_anchor(anchor)) co_return refuse(anchor, kNoAnswer);
  begin_attempt(anchor, {}, may_outlast_a_value());
  // The client shows no sign of life while the function runs.
  current_.attempt.terms.began_ms += std::min(2 * longest_run_, kLongestFunction) / 1ms;
  Indexes others;
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (index != anchor) others.push_back(index);
  }
  Cause cause = co_await lock_anchor();
  if (cause.status == TESSERA_OK && !repeated_) cause = co_await send(Role::kLock, others);
  if (cause.status != TESSERA_OK || repeated_) co_return cause;
  if (time) {
    cause = call_function(*time, true);
    others.erase(std::ranges::remove_if(others, [&](size_t index) { return steps_[index].reads(); }).begin(),
                 others.end());
    if (cause.status == TESSERA_OK) cause = co_await send(Role::kRewrite, std::move(others));
  }
  if (cause.status != TESSERA_OK) co_return cause;
  // Even with nothing to write, only the commit shows that no lock was taken away.
  co_return co_await commit(Role::kCommit);
}

// An intent counts the losses of its anchor's shard. One that is under way would hide the intent's fate.
bool Transaction::may_anchor(size_t index) const {
  const KeyHash key = steps_[index].hash();
  return host_.knows_view(key) && !host_.shard_of(key)->view().accepts_losses();
}

// Without a lock, nothing is asked of the anchor's shard before the intents are written. So its view must be
// one that a request could use now.
bool Transaction::may_skip_lock(size_t anchor) const {
  Shard& shard = *host_.shard_of(steps_[anchor].hash());
  return shard.route(host_.cluster.moment(), Use::kWrite) != nullptr || TESSERA_MUTANT(ticket_on_an_old_view);
}

// Gets wait for this attempt, and with no keeper no write could end it.
void Transaction::limit_time_to_commit() {
  const Time now = host_.env.now();
  Intent& terms = current_.attempt.terms;
  if (const std::optional<ClusterTime> time = host_.cluster.time().at(now, now))
    terms.set_commit_by(std::max(time->latest_ms, terms.began_ms) +
                        (kPatiencesToCommit * host_.patience.limit(now) / 1ms));
}

// The lock may bring news of a loss. That one cannot take the decision, which is yet to be made.
Task<Cause> Transaction::lock_anchor() {
  const size_t anchor = current_.anchor;
  if (current_.attempt.terms.hides && !was_slow_to_commit_) limit_time_to_commit();
  const Cause cause = co_await send(Role::kLock, Indexes(1, anchor));
  if (cause.status != TESSERA_OK || repeated_ || TESSERA_MUTANT(losses_from_before_the_lock)) co_return cause;
  if (!may_anchor(anchor) && !co_await await_anchor(anchor)) co_return refuse(anchor, kNoAnswer);
  current_.attempt.terms.losses = host_.shard_of(steps_[anchor].hash())->view().losses_accepted;
  co_return cause;
}

Task<bool> Transaction::await_anchor(size_t index) {
  while (!may_anchor(index) && host_.env.now() < deadline_) co_await host_.await_view(steps_[index].hash());
  co_return may_anchor(index);
}

void Transaction::begin_attempt(size_t anchor, Word ticket, bool hides) {
  const Shard* shard = host_.shard_of(steps_[anchor].hash());
  const auto stores_nothing = [](const Step& step) {
    return step.reads() || step.request->op == TESSERA_DELETE;
  };
  current_ = {.attempt = {.terms = {.id = resolver_.new_id(),
                                    .ticket = ticket,
                                    .priority = standing_.priority(),
                                    .began_ms = host_.time_ms(host_.env.now()),
                                    .losses = shard != nullptr ? shard->view().losses_accepted : 0,
                                    .hides = hides,
                                    .anchor = steps_[anchor].key()},
                          .cluster_losses = shard != nullptr ? shard->view().spec.losses_accepted : 0,
                          .only_deletes = !only_reads() && std::ranges::all_of(steps_, stores_nothing),
                          .is_brief = is_brief(*request_),
                          .precedence = &standing_},
              .anchor_owner = steps_[anchor].request->data,
              .anchor = anchor};
  obstacle_.reset();
}

std::unique_ptr<Submission> Transaction::write_of_key(size_t index) const {
  return std::make_unique<Submission>(TESSERA_TRANSACTION, *steps_[index].request);
}

std::unique_ptr<Submission> Transaction::write_of_step(size_t index) const {
  const Submission& step = *steps_[index].request;
  std::unique_ptr<Submission> write = write_of_key(index);
  write->condition = step.condition;
  write->version = step.version;
  write->keeps_expiry = step.keeps_expiry;
  write->expires_at_ms = step.expires_at_ms;
  write->expiry_is_relative = step.expiry_is_relative;
  write->delta = step.delta;
  write->type = step.type;
  write->update_context = step.update_context;
  give_id(*write, index);
  return write;
}

// Sends one write for each of the steps, and again for those that had to wait for another transaction.
Task<Cause> Transaction::send(Role role, Indexes indexes) {
  while (!indexes.empty() && !repeated_) {
    WriteBatch writes(host_, deadline_, indexes.size());
    if (writes.began() >= deadline_) co_return kOutrun;
    for (const size_t index : indexes)
      writes.add(write_of_step(index), role, current_.attempt, steps_[index].request->op);
    co_await writes.join();
    if (writes.all_succeeded()) host_.patience.note_write(writes.began(), host_.env.now());
    Cause failure;
    Indexes waiting;
    for (size_t i = 0; i < indexes.size(); ++i) {
      Part& part = writes[i];
      Cause cause = part.cause;
      if (part.finding.step) steps_[indexes[i]].outcome = std::move(*part.finding.step);
      if (part.finding.met_leftovers) resolver_.start_sweep(steps_[indexes[i]].key());
      note_request_id(part);
      const bool may_be_applied = cause.status == TESSERA_OK || cause.status == TESSERA_UNKNOWN;
      if (may_be_applied && !part.repeated && (role == Role::kLock || role == Role::kIntent))
        current_.held.push_back(indexes[i]);
      // An intent that lands late is harmless, but only because its attempt never commits.
      if (cause.status == TESSERA_UNKNOWN && !is_commit(role))
        cause = TESSERA_MUTANT(commit_unsure) ? Cause{} : kInterrupted;
      if (cause.status == kMetIntent) {
        waiting.push_back(indexes[i]);
      } else if (cause.status != TESSERA_OK &&
                 (failure.status == TESSERA_OK || cause.status < failure.status)) {
        failure = refuse(indexes[i], cause);
      }
    }
    if (repeated_) break;
    if (failure.status == TESSERA_OK && !waiting.empty()) failure = co_await wait_for(waiting);
    if (failure.status != TESSERA_OK) co_return failure;
    indexes = std::move(waiting);
  }
  co_return Cause{};
}

Cause Transaction::refuse(size_t index, Cause cause) {
  obstacle_ = index;
  return cause;
}

// Each version was current before the transaction began. So if it still is, it was when all the intents
// stood.
Task<Cause> Transaction::check(Indexes indexes, Waiter waiter) {
  PooledVector<Bytes> keys;
  keys.reserve(indexes.size());
  for (const size_t index : indexes) keys.push_back(steps_[index].key());
  Readings readings;
  co_await resolver_.read_all(keys, waiter, readings);
  for (size_t i = 0; i < indexes.size(); ++i) {
    if (const Cause refusal = steps_[indexes[i]].accept(readings[i]); refusal.status != TESSERA_OK)
      co_return refuse(indexes[i], refusal);
  }
  co_return request_->has_id ? co_await look_where_id_shows(indexes, readings) : Cause{};
}

// The choice of prefixes by which the key's own shard archives it, if it does.
const Archiving* Transaction::kept_by(const Step& step) const {
  const Shard* shard = host_.shard_of(step.hash());
  const Archiving* archiving = shard != nullptr ? &shard->view().spec.archiving : nullptr;
  return archiving != nullptr && archiving->keeps(step.key()) ? archiving : nullptr;
}

// A restore would take the keys of a prefix from a backup, for as long as some of them await one.
std::optional<size_t> Transaction::find_step_beyond_refill() const {
  for (const Step& step : steps_) {
    if (step.reads() || kept_by(step) == nullptr || TESSERA_MUTANT(trade_spans_a_refill)) continue;
    const Prefixes& back = host_.shard_of(step.hash())->view().spec.refill.prefixes;
    if (!has_prefix(back, step.key())) continue;
    const auto beyond = std::ranges::find_if(
        steps_, [&](const Step& other) { return !other.reads() && !has_prefix(back, other.key()); });
    if (beyond != steps_.end()) return beyond - steps_.begin();
  }
  return std::nullopt;
}

// Whatever decides the fate of an archived key must be archived too: the other keys that change with it, and
// the anchor, which has the decision and the request id.
//
// Each key goes by the view that its home showed behind the intent. If the prefixes change after that, the
// shard's next base meets the intent.
Task<Cause> Transaction::check_archiving() {
  for (size_t index = 0; index < steps_.size() && !TESSERA_MUTANT(prefixes_of_an_old_view); ++index) {
    if (!host_.knows_view(steps_[index].hash()) && !co_await host_.catch_up(steps_[index].hash(), deadline_))
      co_return refuse(index, kNoAnswer);
  }
  const Archiving* passed = nullptr;
  for (const Step& step : steps_) {
    const Archiving* archiving = step.reads() ? nullptr : kept_by(step);
    if (archiving == nullptr || (passed != nullptr && *archiving == *passed)) continue;
    for (size_t index = 0; index < steps_.size(); ++index) {
      if (!steps_[index].reads() && !archiving->keeps(steps_[index].key()))
        co_return refuse(index, kPartlyArchived);
    }
    if (!archiving->keeps(steps_[current_.anchor].key()) && !TESSERA_MUTANT(any_key_anchors))
      co_return refuse(current_.anchor, request_->has_id ? kIdNotArchived : kPrefixesChanged);
    passed = archiving;
  }
  if (const auto index = find_step_beyond_refill()) co_return refuse(*index, kPartlyArchived);
  // A restore that kept the id and not the change would make a repeat do nothing.
  const Archiving* of_id =
      request_->has_id && !TESSERA_MUTANT(id_outlives_change) ? kept_by(steps_[0]) : nullptr;
  const auto is_left_out = [&](const Step& step) { return !step.reads() && !of_id->keeps(step.key()); };
  if (of_id != nullptr && std::ranges::any_of(steps_, is_left_out)) co_return refuse(0, kOnlyIdArchived);
  co_return Cause{};
}

Task<Cause> Transaction::commit(Role role) {
  if (role == Role::kCommit) {
    if (const Cause lack = co_await run_reading_commands(); lack.status != TESSERA_OK) co_return lack;
    if (const Cause refusal = co_await check_archiving(); refusal.status != TESSERA_OK) co_return refusal;
    if (const Cause refusal = co_await check_expiries(); refusal.status != TESSERA_OK) co_return refusal;
  }
  if (deadline_ < request_->deadline && host_.env.now() >= deadline_) co_return kOutrun;
  deadline_ = request_->deadline;
  Attempt& attempt = current_.attempt;
  attempt.writes = is_a_write();
  attempt.awaits_fate = request_->awaits_fate;
  attempt.commit_by_ms = commit_by_ms_.value_or(0);
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].reads()) continue;
    // A restore looks for an intent that changes each listed key, and a delete of an absent one has none.
    if (index != current_.anchor && steps_[index].outcome.found)
      append_key(attempt.decided_keys, steps_[index].key());
  }
  attempt.decided_ms = host_.time_ms(host_.env.now());
  const Cause cause = co_await send(role, Indexes(1, current_.anchor));
  if (cause.status == TESSERA_UNKNOWN && role == Role::kCommit) co_return co_await end_doubt();
  if (cause.status == kAborted && Bytes(cause.message) == kLateCommit.message) ++late_commits_;
  if (cause.status == kAborted && Bytes(cause.message) == kSlowCommit.message) was_slow_to_commit_ = true;
  current_.committed = cause.status == TESSERA_OK && !repeated_;
  co_return cause;
}

// The commit may have been applied, or may still be. A fence rules out the second, and shows the decision.
Task<Cause> Transaction::end_doubt() {
  TESSERA_PROBE("commit in doubt");
  const Attempt& attempt = current_.attempt;
  if (!attempt.writes) co_return kInterrupted;
  current_.committed.reset();
  Fate fate = Fate::kGone;
  // A fence that ends as unknown may have worked, so that the next one proves less.
  for (bool fenced = false; !fenced;) {
    if (host_.env.now() >= deadline_) co_return kUnknownCommit;
    WriteBatch fence(host_, deadline_);
    fence.add(write_of_step(current_.anchor), Role::kFence, attempt);
    co_await fence.join();
    fenced = fence.all_succeeded();
    if (!fenced && fence[0].cause.status != TESSERA_UNKNOWN) co_return kUnknownCommit;
    fate = fence[0].finding.fate;
    outlasted_id_ = fence[0].outlasted_id && fate != Fate::kCommitted;
  }
  if (fate == Fate::kGone &&
      ((co_await resolver_.judge_absence(attempt.terms, deadline_, fate)).status != TESSERA_OK ||
       fate == Fate::kLost))
    co_return kUnknownCommit;
  current_.committed = fate == Fate::kCommitted;
  if (fate == Fate::kCommitted) co_return Cause{};
  if (fate != Fate::kGone || request_->has_id || TESSERA_MUTANT(missing_is_abort)) co_return kInterrupted;
  // The decision may have been collected, but not while one of the keys that it lists had its intent.
  WriteBatch undoing(host_, deadline_, steps_.size());
  for (const Bytes key : split_keys(attempt.decided_keys)) undoing.add(key, Role::kUndo, attempt);
  co_await undoing.join();
  const bool aborted = std::ranges::any_of(undoing.all(), [](const Part& undo) {
    return undo.cause.status == TESSERA_OK && undo.finding.met_own_intent;
  });
  if (aborted) co_return kInterrupted;
  co_return undoing.all_succeeded() ? kFateHidden : kUnknownCommit;
}

// ---- Tidying up ----

void Transaction::end_attempt() {
  if (!current_.held.empty()) tidying_.spawn(tidy_up(current_));
  current_.held.clear();
}

Task<> Transaction::tidy_up(Try left) {
  ++untidy_;
  Fate fate = left.committed == true ? Fate::kCommitted : Fate::kGone;
  if (!left.committed) {
    if (!TESSERA_MUTANT(undo_in_doubt)) fate = co_await learn_fate(left);
    place_.leave();
  }
  if (fate == Fate::kCommitted) {
    left.held.erase(std::ranges::remove(left.held, left.anchor).begin(), left.held.end());
    const bool finished = co_await send_to_tidy(Role::kFinish, left.held, left.attempt);
    if ((finished || TESSERA_MUTANT(owner_collects_early)) && !left.attempt.decided_keys.empty())
      co_await send_to_tidy(Role::kCollect, Indexes(1, left.anchor), left.attempt);
  } else if (fate != Fate::kLost) {
    co_await send_to_tidy(Role::kUndo, left.held, left.attempt);
  }
  --untidy_;
  tidied_.notify();
}

// Yields whether all the writes succeeded.
Task<bool> Transaction::send_to_tidy(Role role, Indexes indexes, const Attempt& attempt) {
  const Time deadline = host_.env.now() + kTidyUpLimit;
  // A decision is in nobody's way, but the claim of the write that collects it would be.
  if (role == Role::kCollect && host_.pace.is_dozing()) {
    const Pace::Tally wanting(host_.pace.wanting);
    co_await host_.pace.await_waking(deadline);
  }
  const Pace::Tally holding(host_.pace.holding);
  const Duration dozed = host_.pace.dozed();
  WriteBatch writes(host_, deadline, indexes.size());
  for (const size_t index : indexes) writes.add(write_of_key(index), role, attempt);
  co_await writes.join();
  pay_for_dozing(dozed);
  co_return writes.all_succeeded();
}

// For a commit that was still in doubt at the deadline. It goes on for as long as the anchor may come back.
Task<Fate> Transaction::learn_fate(const Try& left) {
  for (;;) {
    const Time deadline = host_.env.now() + kTidyUpLimit;
    WriteBatch fence(host_, deadline);
    fence.add(write_of_key(left.anchor), Role::kFence, left.attempt);
    co_await fence.join();
    Cause cause = fence[0].cause;
    Fate fate = fence[0].finding.fate;
    if (cause.status == TESSERA_OK && fate == Fate::kGone)
      cause = co_await resolver_.judge_absence(left.attempt.terms, deadline, fate);
    if (cause.status == TESSERA_OK) co_return fate;
    if (cause.status == TESSERA_UNAVAILABLE || cause.status == TESSERA_UNKNOWN) continue;
    if (cause.status != TESSERA_LOST || TESSERA_MUTANT(passing_loss_ends_doubt)) co_return Fate::kLost;
    // Until the loss has been accepted, its servers may only be paused.
    co_await resolver_.judge_absence(left.attempt.terms, deadline, fate);
    if (fate == Fate::kLost) co_return fate;
    co_await sleep_for(host_.env, kBetweenLooksAtALostKey);
  }
}

}  // namespace tessera
