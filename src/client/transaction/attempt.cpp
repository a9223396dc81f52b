// One attempt to commit a transaction. It has three phases:
//
//   1. The anchor gets a ticket. That is the version which the user's condition names, or else an intent.
//   2. Every other key gets an intent, unless it is only checked for its version. Those are checked
//   afterwards.
//   3. One write of the anchor commits, if the ticket still holds.
#include <numeric>
#include <ranges>

#include "base/check.h"
#include "client/transaction/transaction.h"
#include "client/write/plan.h"

namespace tessera {
namespace {

constexpr Cause kInterrupted{kAborted, "a fault interrupted the transaction"};

bool is_check(const Step& step) { return step.reads() && step.request->condition == TESSERA_IF_VERSION; }

// A ticket must end with the commit, so the step must be sure to change the version.
bool gives_ticket(const Step& step) {
  const Submission& request = *step.request;
  return request.condition == TESSERA_IF_VERSION && request.version.slot != 0 &&
         (request.op == TESSERA_PUT || request.op == TESSERA_INCREMENT || TESSERA_MUTANT(lasting_ticket));
}

}  // namespace

Task<Cause> Transaction::attempt_steps() {
  if (steps_.size() == 1) {
    begin_attempt(0, {}, false);
    co_return co_await commit(Role::kAlone);
  }
  // A retry must look for its request id where the first try left it.
  auto anchor = steps_.begin();
  if (!request_.has_id || TESSERA_MUTANT(id_any_anchor)) {
    anchor = std::ranges::find_if(steps_, gives_ticket);
    if (anchor == steps_.end()) anchor = std::ranges::find(steps_, false, &Step::reads);
  }
  Indexes intents;
  Indexes checks;
  for (auto step = steps_.begin(); step != steps_.end(); ++step) {
    if (step != anchor)
      (is_check(*step) ? checks : intents).push_back(static_cast<uint32_t>(step - steps_.begin()));
  }
  // The keys are checked before the commit, and nobody may read the anchor in between.
  const bool hides = !checks.empty() && !TESSERA_MUTANT(no_anchor_intent);
  // A ticket that has been fenced stays so.
  const bool has_ticket = gives_ticket(*anchor) && !hides && endings_ == 0;
  begin_attempt(static_cast<uint32_t>(anchor - steps_.begin()),
                has_ticket ? word_of(anchor->request->version) : Word{}, hides);

  Cause cause;
  if (!has_ticket) cause = co_await send(Role::kLock, Indexes(1, anchor_));
  if (cause.status == TESSERA_OK && TESSERA_MUTANT(check_early))
    cause = co_await check(std::exchange(checks, {}), waiter());
  if (cause.status == TESSERA_OK && !repeated_) cause = co_await send(Role::kIntent, std::move(intents));
  if (cause.status == TESSERA_OK && !repeated_ && !checks.empty() && !TESSERA_MUTANT(no_check))
    cause = co_await check(std::move(checks), waiter());
  if (cause.status == TESSERA_OK && !repeated_) cause = co_await commit(Role::kCommit);
  co_return cause;
}

// For keys that change too often to be read and then tested. It locks them all, and reads each as it does so.
Task<Cause> Transaction::attempt_under_locks() {
  TESSERA_PROBE("transaction read under locks");
  if (function_ != nullptr) reset_steps();
  begin_attempt(0, {}, false);
  Indexes others(steps_.size() - 1);
  std::iota(others.begin(), others.end(), 1);
  Cause cause = co_await send(Role::kLock, Indexes(1, anchor_));
  if (cause.status == TESSERA_OK && !repeated_) cause = co_await send(Role::kLock, others);
  if (cause.status != TESSERA_OK || repeated_) co_return cause;
  if (function_ != nullptr) {
    cause = call_function(true);
    std::erase_if(others, [&](uint32_t index) { return steps_[index].reads(); });
    if (cause.status == TESSERA_OK) cause = co_await send(Role::kRewrite, std::move(others));
  }
  // Even with nothing to write, only the commit shows that no lock was taken away.
  co_return cause.status == TESSERA_OK ? co_await commit(Role::kCommit) : cause;
}

void Transaction::begin_attempt(uint32_t anchor, Word ticket, bool hides) {
  anchor_ = anchor;
  attempt_.emplace();
  attempt_->standing = &standing_;
  attempt_->anchor_owner = steps_[anchor].request->data;
  attempt_->terms = {.id = resolver_.new_id(),
                     .ticket = ticket,
                     .priority = standing_.priority(),
                     .began_ms = host_.time_ms(),
                     .hides = hides,
                     .anchor = steps_[anchor].key()};
  held_.clear();
  committed_ = false;
  obstacle_.reset();
}

void Transaction::end_attempt() {
  if (held_.empty()) return;
  if (committed_ == true) std::erase(held_, anchor_);
  Resolver::Writes keys;
  keys.reserve(held_.size());
  for (const uint32_t index : held_) keys.push_back(write_of_key(index));
  held_.clear();
  attempt_->standing = nullptr;
  resolver_.tidy_up(*std::exchange(attempt_, std::nullopt), write_of_key(anchor_), std::move(keys),
                    committed_);
}

std::unique_ptr<Submission> Transaction::write_of_key(uint32_t index) {
  Submission& step = *steps_[index].request;
  auto write = std::make_unique<Submission>(TESSERA_TRANSACTION, step);
  write->pending_frame = std::move(step.pending_frame);
  return write;
}

std::unique_ptr<Submission> Transaction::make_write(uint32_t index, Role role) {
  const Submission& step = *steps_[index].request;
  std::unique_ptr<Submission> write = write_of_key(index);
  write->role = role;
  write->step_op = step.op;
  write->attempt = &*attempt_;
  write->outcome = &steps_[index].outcome;
  write->condition = step.condition;
  write->version = step.version;
  write->keeps_expiry = step.keeps_expiry;
  write->expires_at_ms = step.expires_at_ms;
  write->expiry_is_relative = step.expiry_is_relative;
  write->delta = step.delta;
  write->type = step.type;
  write->has_id = request_.has_id && index == anchor_;
  write->id = request_.id;
  return write;
}

// Sends one write for each of the steps, and again for those that had to wait for another transaction.
Task<Cause> Transaction::send(Role role, Indexes indexes) {
  const bool commits = role == Role::kCommit || role == Role::kAlone;
  while (!indexes.empty()) {
    Batch writes(host_, request_.deadline);
    if (writes.began() >= request_.deadline) co_return kOutrun;
    for (const uint32_t index : indexes) writes.add(make_write(index, role));
    co_await writes.join();
    Cause failure;
    Indexes waiting;
    for (size_t i = 0; i < indexes.size(); ++i) {
      Cause cause = cause_of(writes[i]);
      steps_[indexes[i]].request->pending_frame = std::move(writes[i].pending_frame);
      repeated_ = repeated_ || writes[i].result.repeated != 0;
      const bool may_be_applied = cause.status == TESSERA_OK || cause.status == TESSERA_UNKNOWN;
      if (may_be_applied && !repeated_ && (role == Role::kLock || role == Role::kIntent))
        held_.push_back(indexes[i]);
      // An intent that lands late is harmless, but only because its attempt never commits.
      if (cause.status == TESSERA_UNKNOWN && !commits)
        cause = TESSERA_MUTANT(commit_unsure) ? Cause{} : kInterrupted;
      if (cause.status == kMetIntent) {
        waiting.push_back(indexes[i]);
      } else if (cause.status != TESSERA_OK &&
                 (failure.status == TESSERA_OK || cause.status < failure.status)) {
        failure = refuse(indexes[i], cause);
      }
    }
    if (failure.status == TESSERA_OK && !waiting.empty()) failure = co_await wait_for(waiting);
    if (failure.status != TESSERA_OK) co_return failure;
    indexes = std::move(waiting);
  }
  co_return Cause{};
}

// Other transactions hold or await these steps' keys. It keeps what it holds if they are all younger.
Task<Cause> Transaction::wait_for(const Indexes& indexes) {
  if (!one_try_) {
    if (watching_.empty()) watching_.spawn(watch_wait_lists());
    for (const uint32_t index : indexes | std::views::take(Standing::kMostKeys - 1))
      standing_.ask_for(steps_[index].request->hash);
    if (held_.empty()) co_return refuse(indexes.front(), {kMetIntent});
    standing_.ask_for(steps_[anchor_].request->hash);
    use_standing();
  }
  for (const uint32_t index : indexes) {
    if (standing_.is_behind(steps_[index].request->hash)) co_return refuse(index, {kMetIntent});
  }
  Cause failure;
  TaskGroup waits(host_.env());
  for (const uint32_t index : indexes) waits.spawn(clear_for(index, waiter(), failure));
  co_await waits.join();
  co_return failure;
}

Waiter Transaction::waiter() const {
  return {request_.deadline, one_try_ ? UINT64_MAX : standing_.priority()};
}

Cause Transaction::refuse(uint32_t index, Cause cause) {
  obstacle_ = index;
  return cause;
}

// Each version was current before the transaction began. So if it still is, it was when all the intents
// stood.
Task<Cause> Transaction::check(Indexes indexes, Waiter waiter) {
  std::vector<Bytes> keys;
  for (const uint32_t index : indexes) keys.push_back(steps_[index].key());
  std::vector<Reading> readings;
  co_await resolver_.read_all(keys, waiter, readings);
  for (size_t i = 0; i < indexes.size(); ++i) {
    if (const Cause refusal = steps_[indexes[i]].accept(readings[i]); refusal.status != TESSERA_OK)
      co_return refuse(indexes[i], refusal);
  }
  co_return Cause{};
}

Task<Cause> Transaction::commit(Role role) {
  for (uint32_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].reads()) continue;
    attempt_->spends_request_id = true;
    if (index != anchor_) append_key(attempt_->decided_keys, steps_[index].key());
  }
  const Cause cause = co_await send(role, Indexes(1, anchor_));
  if (cause.status == TESSERA_UNKNOWN && role == Role::kCommit) co_return co_await end_doubt();
  committed_ = cause.status == TESSERA_OK && !repeated_;
  co_return cause;
}

// The commit may have been applied, or may still be. A fence rules out the second, and shows the decision.
Task<Cause> Transaction::end_doubt() {
  constexpr Cause kUnknown{TESSERA_UNKNOWN, "a fault interrupted the commit, and it may have been applied"};
  TESSERA_PROBE("commit in doubt");
  if (!attempt_->spends_request_id) co_return kInterrupted;
  committed_.reset();
  Fate fate = Fate::kGone;
  // A fence that ends as unknown may have worked, so that the next one proves less.
  for (bool fenced = false; !fenced;) {
    if (host_.env().now() >= request_.deadline) co_return kUnknown;
    Batch fence(host_, request_.deadline);
    fence.add(make_write(anchor_, Role::kFence));
    co_await fence.join();
    fenced = fence.all_applied();
    if (!fenced && fence[0].result.status != TESSERA_UNKNOWN) co_return kUnknown;
    fate = fence[0].fate;
    repeated_ = fence[0].result.repeated != 0 && fate != Fate::kCommitted;
  }
  committed_ = fate == Fate::kCommitted;
  if (fate == Fate::kCommitted || repeated_) co_return Cause{};
  if (fate != Fate::kGone || request_.has_id || TESSERA_MUTANT(missing_is_abort)) co_return kInterrupted;
  // The decision may have been collected, but not while one of the keys that it lists had its intent.
  Batch undoing(host_, request_.deadline);
  for (const Bytes key : split_keys(attempt_->decided_keys)) undoing.write(key, Role::kUndo, *attempt_);
  co_await undoing.join();
  for (size_t i = 0; i < undoing.size(); ++i) {
    if (undoing[i].result.status == TESSERA_OK && undoing[i].met_own_intent) co_return kInterrupted;
  }
  co_return kUnknown;
}

}  // namespace tessera
