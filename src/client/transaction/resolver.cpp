#include "client/transaction/resolver.h"

#include "base/check.h"

namespace tessera {
namespace {

constexpr Duration kFirstPause = 100us;
constexpr Duration kLongestPause = 5ms;
constexpr Duration kTidyUpLimit = 10s;

// The reading of a get that has an answer, if any intent that it met has not taken effect.
Reading old_reading(const Submission& get, const Guard& guard) {
  Reading reading{.stamp = word_of(get.result.version)};
  if (!get.found) return reading;
  const Record& record = get.found->record;
  reading.contents = contents_of(record, guard);
  reading.owner = get.found->bytes;
  reading.request_ids = record.request_ids;
  if (!record.ghost || !record.pending || guard.expires_at_ms != 0) {
    reading.version = visible_version(record, get.result.version);
    reading.stamp = word_of(reading.version);
  }
  return reading;
}

void add_all(Batch& batch, Resolver::Writes writes, Role role, const Attempt& attempt) {
  for (Resolver::KeyWrite& write : writes) batch.write(std::move(write), role, attempt);
}

}  // namespace

Task<> Resolver::read_all(std::span<const Bytes> keys, Waiter waiter, std::vector<Reading>& readings) {
  Batch gets(host_, waiter.deadline);
  for (const Bytes key : keys) gets.get(key);
  co_await gets.join();
  readings.assign(keys.size(), {});
  TaskGroup slow(host_.env());
  for (size_t i = 0; i < keys.size(); ++i) {
    if (was_read(gets[i]) && !gets[i].found_pending()) {
      readings[i] = old_reading(gets[i], {});
    } else {
      slow.spawn(read_past(gets[i], waiter, readings[i]));
    }
  }
  co_await slow.join();
}

Task<> Resolver::read_past(const Submission& get, Waiter waiter, Reading& reading) {
  const Bytes key = get.key();
  std::optional<TransactionId> gone;
  std::optional<Batch> again;
  for (const Submission* seen = &get;; seen = &(*again)[0]) {
    if (!was_read(*seen)) {
      reading = {cause_of(*seen)};
      co_return;
    }
    const Guard guard = seen->found_pending() ? guard_of(seen->found->record) : Guard{};
    reading = old_reading(*seen, guard);
    if (!guard.pending()) co_return;
    sweep_if_abandoned(key, guard);

    // An intent that outlasts the sight of its attempt as gone is that of an attempt which never committed.
    Fate fate = Fate::kOpen;
    int64_t expires_at_ms = guard.expires_at_ms;
    Cause cause;
    if (guard.intent && (guard.intent->changes || guard.intent->hides) && guard.intent->id != gone)
      cause = co_await look_at_anchor(*guard.intent, key, waiter.deadline, fate);
    if (fate == Fate::kCommitted && guard.intent->changes && !TESSERA_MUTANT(get_old)) {
      TESSERA_PROBE("get met a committed intent");
      reading.contents = guard.intent->next;
      reading.version = reading.contents.present ? version_from(guard.intent->id.word) : tessera_version{};
      reading.stamp = guard.intent->id.word;
      expires_at_ms = reading.contents.expires_at_ms;
    }

    if (cause.status == TESSERA_OK && fate == Fate::kGone && !TESSERA_MUTANT(get_trusts_abort)) {
      TESSERA_PROBE("get met the intent of an ended attempt");
      gone = guard.intent->id;
    } else if (cause.status == TESSERA_OK) {
      const bool expired = expires_at_ms != 0 && expires_at_ms <= host_.time_ms();
      if (!expired && (fate != Fate::kChecking || TESSERA_MUTANT(get_past_check))) co_return;
      TESSERA_PROBE("get waited for a transaction");
      if (guard.intent) {
        cause = co_await await_end(key, *guard.intent, waiter);
      } else {
        // Any write makes the expiry final, even one that collects nothing.
        const Attempt none;
        Batch expiry(host_, waiter.deadline);
        expiry.write(key, Role::kCollect, none);
        co_await expiry.join();
        if (expiry[0].result.status != TESSERA_UNKNOWN) cause = cause_of(expiry[0]);
      }
    }
    if (cause.status == TESSERA_OK && host_.env().now() >= waiter.deadline) cause = kOutrun;
    if (cause.status != TESSERA_OK) {
      reading = {cause};
      co_return;
    }
    again.emplace(host_, waiter.deadline).get(key);
    co_await again->join();
  }
}

// `key` may name one on which the intent has just been seen. If that is the anchor, it needs no second look.
Task<Cause> Resolver::look_at_anchor(const Intent& intent, std::optional<Bytes> key, Time deadline,
                                     Fate& fate) {
  // The anchor's intent lacks the new value, so news of a commit that came after that sight is of no use.
  if (key == intent.anchor && !TESSERA_MUTANT(commit_past_lock)) {
    fate = fate_of(intent, {.intent = intent}, {});
    co_return Cause{};
  }
  if (const auto own = ended_.find(intent.id); own != ended_.end()) {
    fate = own->second;
    co_return Cause{};
  }
  Batch look(host_, deadline);
  look.get(intent.anchor);
  co_await look.join();
  const Submission& anchor = look[0];
  if (!was_read(anchor)) co_return cause_of(anchor);
  fate = Fate::kGone;
  if (anchor.found) {
    const Record& record = anchor.found->record;
    fate = fate_of(intent, guard_of(record), word_of(visible_version(record, anchor.result.version)));
  }
  co_return Cause{};
}

Task<Cause> Resolver::clear(Bytes key, Waiter waiter) {
  Batch look(host_, waiter.deadline);
  look.get(key);
  co_await look.join();
  if (!was_read(look[0])) co_return cause_of(look[0]);
  const Guard guard = look[0].found_pending() ? guard_of(look[0].found->record) : Guard{};
  co_return guard.intent ? co_await await_end(key, *guard.intent, waiter) : Cause{};
}

// The intent has been seen on the key. With TESSERA_OK it has probably gone, and the caller looks again.
Task<Cause> Resolver::await_end(Bytes key, const Intent& intent, Waiter waiter) {
  Env& env = host_.env();
  const Duration patience = host_.patience.limit(env.now());
  const Attempt attempt{.terms = intent};
  const KeyHash anchor(intent.anchor, host_.cluster().geometry().hash_seed);
  // A clock that is off can only shorten the wait.
  const Time began =
      env.now() - (std::clamp<int64_t>(host_.time_ms() - intent.began_ms, 0, patience / 1ms) * 1ms);
  Fate fate = Fate::kOpen;
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    wait_list_.refresh(anchor, env.now());
    if (const Cause cause = co_await look_at_anchor(intent, std::nullopt, waiter.deadline, fate);
        cause.status != TESSERA_OK)
      co_return cause;
    if (fate == Fate::kCommitted || fate == Fate::kGone) break;
    if (env.now() >= waiter.deadline) co_return kOutrun;
    const Time patience_ends = wait_list_.last_beat(anchor, intent.priority).value_or(began) + patience;
    if (env.now() >= patience_ends) {
      TESSERA_PROBE("transaction fenced");
      Batch fence(host_, waiter.deadline);
      fence.write(intent.anchor, Role::kFence, attempt);
      co_await fence.join();
      fate = fence[0].fate;
      if (fence.all_applied()) break;
      if (fence[0].result.status != TESSERA_UNKNOWN) co_return cause_of(fence[0]);
      continue;
    }
    if (waiter.priority && *waiter.priority >= intent.priority) co_return Cause{kMetIntent};
    co_await sleep_for(env, std::min(pause, patience_ends - env.now()));
    // An owner that gives up leaves its ticket as it is, and only takes its intents away.
    Batch look(host_, waiter.deadline);
    look.get(key);
    co_await look.join();
    if (!look[0].found_pending() || !guard_of(look[0].found->record).has_intent_of(intent.id))
      co_return Cause{};
  }
  Batch resolution(host_, waiter.deadline);
  resolution.write(key, fate == Fate::kCommitted ? Role::kFinish : Role::kUndo, attempt);
  co_await resolution.join();
  if (resolution[0].met_own_intent && fate == Fate::kCommitted)
    TESSERA_PROBE("intent finished for its owner");
  if (resolution[0].met_own_intent && fate != Fate::kCommitted) TESSERA_PROBE("intent undone for its owner");
  co_return resolution[0].result.status == TESSERA_UNKNOWN ? Cause{} : cause_of(resolution[0]);
}

Task<bool> Resolver::finish_and_collect(const Attempt& attempt, KeyWrite anchor, Writes keys, Time deadline) {
  if (!TESSERA_MUTANT(collect_early)) {
    Batch finishes(host_, deadline);
    add_all(finishes, std::move(keys), Role::kFinish, attempt);
    co_await finishes.join();
    if (!finishes.all_applied()) co_return false;
  }
  if (attempt.decided_keys.empty()) co_return true;
  Batch collection(host_, deadline);
  collection.write(std::move(anchor), Role::kCollect, attempt);
  co_await collection.join();
  co_return collection.all_applied();
}

Task<> Resolver::sweep(Bytes key, Time deadline, Duration age) {
  Batch look(host_, deadline);
  look.get(key);
  co_await look.join();
  if (!look[0].found_pending()) co_return;
  const Guard guard = guard_of(look[0].found->record);
  for (const Decision& decision : guard.decisions) {
    if (age > 0ms && std::abs(host_.time_ms() - decision.made_ms) < age / 1ms) continue;
    TESSERA_PROBE("decision collected for its owner");
    const Attempt attempt{.terms = {.id = decision.id, .anchor = key},
                          .decided_keys = std::string(decision.keys)};
    Writes keys;
    for (const Bytes other : split_keys(decision.keys))
      keys.push_back(make_submission(host_, TESSERA_TRANSACTION, other));
    co_await finish_and_collect(attempt, make_submission(host_, TESSERA_TRANSACTION, key), std::move(keys),
                                deadline);
  }
  if (guard.intent) co_await await_end(key, *guard.intent, {deadline});
}

// This is how leftovers go. Keepers get every pending key that they have folded.
void Resolver::sweep_if_abandoned(Bytes key, const Guard& guard) {
  const auto is_old = [&](int64_t time_ms) {
    return std::abs(host_.time_ms() - time_ms) >= kAbandonedAfterMs;
  };
  if (!(guard.intent && is_old(guard.intent->began_ms)) &&
      std::ranges::none_of(guard.decisions, is_old, &Decision::made_ms))
    return;
  if (const auto [entry, added] = sweeping_.emplace(key); added) background_.spawn(run_sweep(entry));
}

Task<> Resolver::run_sweep(std::set<std::string, std::less<>>::iterator key) {
  co_await sweep(*key, host_.env().now() + kTidyUpLimit, kAbandonedAfterMs * 1ms);
  sweeping_.erase(key);
}

// Half of it is fresh from the system, because a copy of this process has the same generator.
TransactionId Resolver::new_id() {
  if (!end_of_salt_.armed()) {
    salt_ = host_.env().random() | 1;
    end_of_salt_.soon();
  }
  return {{salt_, host_.cluster().random().next() | kTransactionBit}};
}

void Resolver::tidy_up(Attempt attempt, KeyWrite anchor, Writes keys, std::optional<bool> committed) {
  background_.spawn(run_tidy_up(std::move(attempt), std::move(anchor), std::move(keys), committed));
}

Task<> Resolver::run_tidy_up(Attempt attempt, KeyWrite anchor, Writes keys, std::optional<bool> committed) {
  const Time deadline = host_.env().now() + kTidyUpLimit;
  if (!committed && TESSERA_MUTANT(undo_in_doubt)) committed = false;
  if (!committed) {
    Batch fence(host_, deadline);
    fence.write(attempt.terms.anchor, Role::kFence, attempt);
    co_await fence.join();
    if (!fence.all_applied()) co_return;
    committed = fence[0].fate == Fate::kCommitted;
  }
  ended_[attempt.terms.id] = *committed ? Fate::kCommitted : Fate::kGone;
  if (*committed) {
    co_await finish_and_collect(attempt, std::move(anchor), std::move(keys), deadline);
  } else {
    Batch undoing(host_, deadline);
    add_all(undoing, std::move(keys), Role::kUndo, attempt);
    co_await undoing.join();
  }
  ended_.erase(attempt.terms.id);
}

}  // namespace tessera
