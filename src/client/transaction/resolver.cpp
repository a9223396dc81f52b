#include "client/transaction/resolver.h"

#include "base/check.h"
#include "client/read/expiry.h"

namespace tessera {
namespace {

constexpr Duration kFirstPause = 50us;
constexpr Duration kLongestPause = 5ms;
constexpr Duration kWithoutWrites = 25ms;  // Between a reader's looks.
constexpr Intent kNoTerms;

Guard guard_in(const Sight& seen) { return seen.found ? guard_of(seen.found->record) : Guard{}; }

// When the value or the mark in a record ends, or 0 for never.
int64_t end_of(const Record& record, const Guard& guard) {
  return record.ghost ? marked_until_ms(record) : contents_of(record, guard).expires_at_ms;
}

// The reading of a sight, if any intent there has not taken effect.
Reading old_reading(const Sight& seen, const Guard& guard) {
  Reading reading{.cause = seen.cause,
                  .version = seen.version,
                  .stamp = word_of(seen.version.slot != 0 ? seen.version : seen.stamp)};
  if (!seen.found) return reading;
  reading.contents = contents_of(seen.found->record, guard);
  reading.contents.expires_at_ms = end_of(seen.found->record, guard);
  reading.owner = seen.found->bytes;
  reading.request_ids = seen.found->record.request_ids;
  return reading;
}

void read_new_value(const Intent& committed, Reading& reading) {
  TESSERA_PROBE("get met a committed intent");
  reading.contents = committed.next;
  reading.version = committed.next.present ? version_from(committed.id.word) : tessera_version{};
  reading.stamp = committed.id.word;
}

// Whether the get has judged all that there is to judge.
bool is_plain(const Sight& seen) {
  return !seen.found || (!is_pending(seen.found->record) && marked_until_ms(seen.found->record) == 0);
}

}  // namespace

// ---- Reading ----

Task<> Resolver::read_all(std::span<const Bytes> keys, Waiter waiter, Readings& readings, Hoard* hoard) {
  ReadBatch gets(host_, waiter.deadline, keys.size());
  for (const Bytes key : keys) gets.add(key, hoard);
  co_await gets.join();
  readings.assign(keys.size(), {});
  TaskGroup slow(host_.env);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (is_plain(gets[i])) {
      readings[i] = old_reading(gets[i], {});
    } else {
      slow.spawn(read_past(keys[i], std::move(gets[i]), waiter, readings[i]));
    }
  }
  co_await slow.join();
}

Task<> Resolver::read_past(Bytes key, Sight seen, Waiter waiter, Reading& reading) {
  // An intent that outlasts the sight of its attempt as gone is that of an attempt which never committed.
  for (std::optional<TransactionId> gone;; seen = co_await look(key, waiter.deadline)) {
    const Guard guard = guard_in(seen);
    reading = old_reading(seen, guard);
    if (!seen.found || is_plain(seen)) co_return;
    if (is_abandoned(guard)) start_sweep(key);

    Fate fate = Fate::kOpen;
    Cause cause;
    if (const auto& intent = guard.intent; intent && intent->id != gone) {
      bool is_claimed = false;
      cause = co_await learn_effect(key, *intent, waiter.deadline, fate, is_claimed);
      if (fate == Fate::kGone && !TESSERA_MUTANT(get_trusts_abort)) {
        TESSERA_PROBE("get met the intent of an ended attempt");
        gone = intent->id;
        continue;
      }
      // By now a value that the attempt has tested may have expired, and its commit may still be on its way.
      // Such a commit has claimed the anchor, since none begins after its deadline.
      if (fate == Fate::kOpen && intent->changes && is_old(intent->began_ms) &&
          (can_end(key, *intent) || (is_claimed && !TESSERA_MUTANT(get_passes_an_old_commit))) &&
          !TESSERA_MUTANT(get_passes_old_intent))
        fate = Fate::kChecking;
      if (fate == Fate::kChecking && !can_end(key, *intent) &&
          co_await has_missed_its_commit(*intent, waiter.deadline))
        fate = Fate::kOpen;
      if (fate == Fate::kCommitted && intent->changes && !TESSERA_MUTANT(get_ignores_decision))
        read_new_value(*intent, reading);
    }
    bool stands = false;
    if (cause.status == TESSERA_OK)
      cause = co_await settle_reading(key, guard, fate, reading.contents.expires_at_ms, waiter, stands);
    if (cause.status != TESSERA_OK) reading = {cause};
    if (cause.status != TESSERA_OK || stands) co_return;
  }
}

// Gets must go on while it does not, as in a pause or with no keeper.
bool Resolver::takes_writes(Bytes key) const {
  Shard* shard = host_.shard_of(host_.hash_of(key));
  return shard != nullptr && shard->route(host_.cluster.moment(), Use::kWrite) != nullptr;
}

// A commit claims the anchor's slot before it looks at the time and at the horizon. So if there is no claim
// once the horizon has passed that time, the attempt never commits, however far its owner's clock is behind.
Task<bool> Resolver::has_missed_its_commit(const Intent& intent, Time deadline) {
  const std::optional<ClusterTime> time =
      co_await await_time(std::min(deadline, host_.env.now() + kWithoutWrites));
  Shard* shard = host_.shard_of(host_.hash_of(intent.anchor));
  const auto route = shard != nullptr ? shard->route(host_.cluster.moment(), Use::kRead) : nullptr;
  if (!time || !route) co_return false;
  const int64_t horizon_ms = route->raised_horizon_ms;
  const Sight anchor = co_await look(intent.anchor, deadline);
  const Guard guard = guard_in(anchor);
  const int64_t by_ms = guard.has_intent_of(intent.id) ? guard.intent->commit_by_ms() : 0;
  if (by_ms == 0 || time->earliest_ms <= by_ms + kClockRoundingMs) co_return false;
  if (horizon_ms > by_ms || TESSERA_MUTANT(missed_commit_by_the_clock))
    co_return !anchor.is_claimed || TESSERA_MUTANT(get_passes_a_claimed_commit);
  // The caller looks again.
  co_await declare_expired(*shard, route, host_.env.now(), by_ms + 1);
  co_return false;
}

// As much of the fate of an intent on the key as a get needs.
Task<Cause> Resolver::learn_effect(Bytes key, const Intent& intent, Time deadline, Fate& fate,
                                   bool& is_claimed) {
  if (!intent.changes && !intent.hides) co_return Cause{};
  if (key != intent.anchor || TESSERA_MUTANT(commit_past_lock))
    co_return co_await look_at_anchor(intent, deadline, fate, &is_claimed);
  // The anchor's intent lacks the new value, so news of a commit that came after its sight is of no use.
  fate = Fate::kChecking;
  co_return Cause{};
}

// Sets `stands` if the value that was read may be the answer. Otherwise it works towards one that may.
Task<Cause> Resolver::settle_reading(Bytes key, const Guard& guard, Fate fate, int64_t ends_at_ms,
                                     Waiter waiter, bool& stands) {
  stands = fate != Fate::kLost && (fate != Fate::kChecking || TESSERA_MUTANT(get_past_check));
  if (stands && ends_at_ms != 0) {
    const std::optional<ClusterTime> time = co_await await_time(waiter.deadline);
    if (!time) co_return kNoTime;
    stands = ends_at_ms > time->earliest_ms;
  }
  if (stands) co_return Cause{};
  TESSERA_PROBE("get waited for a transaction");
  waiter.only_reads = !waiter.priority && fate == Fate::kChecking;
  if (guard.intent) co_return co_await await_end(key, *guard.intent, waiter, fate);
  // Only a write makes the expiry of such a record final.
  co_return co_await touch(key, waiter.deadline);
}

Task<Cause> Resolver::touch(Bytes key, Time deadline) {
  Finding unused;
  const Cause cause = co_await write(key, Role::kLook, kNoTerms, deadline, unused);
  co_return cause.status == TESSERA_UNKNOWN ? Cause{} : cause;
}

Task<std::optional<StepOutcome>> Resolver::read_in_turn(Bytes key, Time deadline) {
  if (!takes_writes(key) || TESSERA_MUTANT(reader_chases_expiries)) co_return std::nullopt;
  TESSERA_PROBE("reader took a writer's turn");
  Finding found;
  const Cause cause = co_await write(key, Role::kAlone, kNoTerms, deadline, found);
  // A value that this client has put in the same record had no version yet.
  if (cause.status != TESSERA_OK || !found.step || (found.step->found && found.step->version.slot == 0))
    co_return std::nullopt;
  co_return std::move(found.step);
}

Task<Sight> Resolver::look(Bytes key, Time deadline) {
  ReadBatch get(host_, deadline);
  if (get.began() >= deadline) co_return Sight{{.cause = kOutrun}};
  get.add(key);
  co_await get.join();
  co_return std::move(get[0]);
}

// It sets the fate only if it succeeds.
Task<Cause> Resolver::look_at_anchor(const Intent& intent, Time deadline, Fate& fate, bool* is_claimed) {
  const Sight anchor = co_await look(intent.anchor, deadline);
  // A given-up key becomes absent only once the restore has ended, so a restore cannot wait for that.
  const bool given_up = anchor.cause.status == TESSERA_LOST && host_.cluster.settings().restores;
  if (anchor.cause.status != TESSERA_OK && !given_up && !TESSERA_MUTANT(lost_anchor_is_abort))
    co_return anchor.cause;
  Fate found = fate_of(intent, guard_in(anchor), word_of(anchor.version), 0);
  if (found == Fate::kGone) {
    if (const Cause cause = co_await judge_absence(intent, deadline, found); cause.status != TESSERA_OK)
      co_return cause;
  }
  if (given_up && found != Fate::kLost) co_return anchor.cause;
  fate = found;
  if (is_claimed != nullptr) *is_claimed = anchor.is_claimed;
  co_return Cause{};
}

Task<Cause> Resolver::judge_absence(const Intent& terms, Time deadline, Fate& fate) {
  const KeyHash anchor = host_.hash_of(terms.anchor);
  // The home showed the number of its view behind the slot.
  if (!co_await host_.catch_up(anchor, deadline)) co_return kNoAnswer;
  const Shard* shard = host_.shard_of(anchor);
  fate = fate_of(terms, {}, {}, std::max(shard->view().losses_accepted, shard->view().loss.number));
  co_return Cause{};
}

Task<std::optional<ClusterTime>> Resolver::await_time(Time deadline) {
  Timekeeping& clocks = host_.cluster.time();
  const Time begin = host_.env.now();
  for (Time now = begin; now < deadline; now = host_.env.now()) {
    if (const std::optional<ClusterTime> time = clocks.at(begin, now)) co_return time;
    co_await clocks.ask();
  }
  co_return std::nullopt;
}

// ---- Ending others' attempts ----

Task<Cause> Resolver::write(Bytes key, Role role, const Intent& terms, Time deadline, Finding& finding) {
  const Attempt attempt{.terms = terms};
  WriteBatch one(host_, deadline);
  one.add(key, role, attempt);
  co_await one.join();
  finding = one[0].finding;
  co_return one[0].cause;
}

Task<Cause> Resolver::clear(Bytes key, Waiter waiter, std::optional<TransactionId>& lost) {
  const Sight seen = co_await look(key, waiter.deadline);
  const Guard guard = guard_in(seen);
  if (!guard.intent) co_return seen.cause;
  Fate fate = Fate::kOpen;
  const Cause cause = co_await await_end(key, *guard.intent, waiter, fate);
  if (fate == Fate::kLost && cause.status == TESSERA_LOST) lost = guard.intent->id;
  co_return cause;
}

// The intent has been seen on the key. With TESSERA_OK it has probably gone, and the caller looks again.
Task<Cause> Resolver::await_end(Bytes key, const Intent& intent, Waiter waiter, Fate& fate) {
  Env& env = host_.env;
  const Time met = env.now();
  const Duration patience = host_.patience.limit(met);
  const KeyHash anchor = host_.hash_of(intent.anchor);
  // An owner dates its locks ahead by the time that its function needs, since it is still meanwhile.
  const Time began = met - (std::clamp<int64_t>(host_.time_ms(met) - intent.began_ms, -kLongestFunction / 1ms,
                                                patience / 1ms) *
                            1ms);
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    wait_list_.refresh(anchor, env.now());
    if (const Cause cause = co_await look_at_anchor(intent, waiter.deadline, fate);
        cause.status != TESSERA_OK)
      co_return cause;
    if (fate == Fate::kCommitted) break;
    const Duration left =
        std::max(began, wait_list_.last_beat(anchor, intent.priority).value_or(began)) + patience - env.now();
    if (left > 0ns && fate != Fate::kGone) {
      if (waiter.priority && *waiter.priority >= intent.priority) co_return Cause{kMetIntent};
      co_await sleep_for(env, std::min(pause, left));
    }
    // An owner that gives up leaves its ticket as it is, and only takes its intents away.
    const Sight seen = co_await look(key, waiter.deadline);
    if (!guard_in(seen).has_intent_of(intent.id)) co_return seen.cause;
    if (left <= 0ns || fate == Fate::kGone) break;
  }

  if (waiter.only_reads && !can_end(key, intent)) {
    if (fate == Fate::kChecking)
      co_await sleep_for(env, std::clamp<Duration>(waiter.deadline - env.now(), 0ns, kWithoutWrites));
    co_return Cause{};
  }

  // A get rests on clocks, and a write does not. So even an attempt that seems gone is fenced first.
  Finding found;
  Cause cause;
  if (fate != Fate::kCommitted && fate != Fate::kLost) {
    TESSERA_PROBE("transaction fenced");
    cause = co_await write(intent.anchor, Role::kFence, intent, waiter.deadline, found);
    fate = found.fate;
    if (cause.status == TESSERA_OK && fate == Fate::kGone)
      cause = co_await judge_absence(intent, waiter.deadline, fate);
  }
  if (cause.status == TESSERA_OK && fate == Fate::kLost && intent.changes) co_return kFateLost;
  if (cause.status == TESSERA_OK) {
    cause = co_await write(key, fate == Fate::kCommitted ? Role::kFinish : Role::kUndo, intent,
                           waiter.deadline, found);
  }
  co_return cause.status == TESSERA_UNKNOWN ? Cause{} : cause;
}

// ---- Sweeping ----

Task<Cause> Resolver::sweep(Bytes key, Time deadline, Duration age) {
  const Sight seen = co_await look(key, deadline);
  const Guard guard = guard_in(seen);
  Cause failure = seen.cause;
  const auto note = [&failure](Cause cause) {
    if (cause.status != TESSERA_OK && cause.status != TESSERA_UNKNOWN) failure = cause;
  };
  for (const Decision& decision : guard.decisions) {
    if (std::abs(host_.time_ms(host_.env.now()) - decision.made_ms) < age / 1ms) continue;
    // To a restore, a lost key seems to have no intent, and the archive may yet bring one back.
    if (host_.cluster.settings().restores) co_return kOutrun;
    const Attempt attempt{.terms = {.id = decision.id}};
    const std::vector<Bytes> others = split_keys(decision.keys);
    WriteBatch finishes(host_, deadline, others.size());
    for (const Bytes other : others) finishes.add(other, Role::kFinish, attempt);
    co_await finishes.join();
    for (const Part& finish : finishes.all()) note(finish.cause);
    if (!finishes.all_succeeded() && !TESSERA_MUTANT(sweep_collects_early)) continue;
    TESSERA_PROBE("decision collected for its owner");
    Finding unused;
    note(co_await write(key, Role::kCollect, attempt.terms, deadline, unused));
  }
  Fate fate = Fate::kOpen;
  if (guard.intent) note(co_await await_end(key, *guard.intent, {deadline}, fate));
  co_return failure;
}

bool Resolver::is_old(int64_t time_ms) const {
  return std::abs(host_.time_ms(host_.env.now()) - time_ms) >= kAbandonedAfterMs;
}

bool Resolver::is_abandoned(const Guard& guard) const {
  return (guard.intent && is_old(guard.intent->began_ms)) ||
         std::ranges::any_of(guard.decisions, [this](const Decision& each) { return is_old(each.made_ms); });
}

void Resolver::start_sweep(Bytes key) {
  if (const auto [entry, added] = sweeping_.emplace(key); added) background_.spawn(run_sweep(entry));
}

Task<> Resolver::run_sweep(std::set<std::string, std::less<>>::iterator key) {
  constexpr Duration kAge = kAbandonedAfterMs * 1ms;
  // Otherwise each get of a key that cannot be swept would start writes.
  if ((co_await sweep(*key, host_.env.now() + kTidyUpLimit, kAge)).status != TESSERA_OK)
    co_await sleep_for(host_.env, kAge);
  sweeping_.erase(key);
}

// Half of it is fresh from the system, because a copy of this process has the same generator.
TransactionId Resolver::new_id() {
  if (!end_of_salt_.armed()) {
    salt_ = host_.env.random() | 1;
    end_of_salt_.soon();
  }
  return {{salt_, host_.cluster.random().next() | TransactionId::kMark}};
}

}  // namespace tessera
