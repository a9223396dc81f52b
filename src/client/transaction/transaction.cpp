#include "client/transaction/transaction.h"

#include <ranges>

#include "base/check.h"
#include "client/collections.h"
#include "client/pages/pages.h"
#include "client/request.h"
#include "client/step_report.h"
#include "format/page_key.h"

namespace tessera {
namespace {

// How often a transaction reads its keys without locks, and finds them changed, before it locks them.
constexpr int kUnlockedTries = 2;
// How long the clocks have to agree, before a function is asked whether it needs them.
constexpr Duration kWaitForTime = 100ms;

constexpr Cause kRefused{TESSERA_CONFLICT, "the transaction's function refused"};

// The refusal of a command that only reads is the step's alone.
Buffer report_command(const Step& step, StepReport& report) {
  report.status = step.request->result.status;
  Buffer reply(reply_of(*step.request).size());
  append(reply.data(), reply_of(*step.request));
  return reply;
}

}  // namespace

Cause Step::accept(const Reading& reading) {
  if (reading.cause.status != TESSERA_OK) return reading.cause;
  outcome = {.contents = reading.contents.present ? reading.contents : KeyContents{},
             .owner = reading.owner,
             .version = reading.version,
             .found = reading.contents.present,
             .holds_until_ms = reading.contents.expires_at_ms};
  return check_condition(*request, reading.contents.present, reading.version);
}

Transaction::Transaction(Host& host, Resolver& resolver, TransactionQueue& queue,
                         std::unique_ptr<Submission> request, Steps steps, tessera_transaction_fn function)
    : host_(host),
      resolver_(resolver),
      request_(std::move(request)),
      deadline_(time_to_prepare(*request_)),
      steps_(std::move(steps)),
      function_(function),
      place_(queue, host.env),
      standing_(resolver.wait_list()),
      tidied_(host.env) {
  if (function_ != nullptr || !only_reads()) place_.enter(steps_ | std::views::transform(&Step::hash));
  // Its writes are charged only as they start, and by then the caller may have submitted thousands more.
  for (Step& step : steps_) {
    if (function_ != nullptr || !step.reads()) host.engine.budget().charge(*step.request);
  }
}

Task<> Transaction::run() {
  // From here on it may wait for one shard, and must not count against the logs of the others.
  for (Step& step : steps_) {
    if (!TESSERA_MUTANT(steps_stay_charged)) host_.engine.budget().release(*step.request);
  }
  standing_.count_age_from(request_->submitted);
  Cause cause = co_await decide();
  leave_equal_snapshots(cause.status == TESSERA_OK);
  const bool in_doubt = !current_.committed;
  const bool committed = current_.committed == true;
  if (!in_doubt) host_.engine.pages().release(copies_);
  end_turn();
  standing_.leave();
  watching_.reset();
  // While the commit may still be applied, later transactions and syncs of its keys wait.
  if (!in_doubt || TESSERA_MUTANT(refusal_overtakes_doubt)) place_.leave();

  if (request_->has_id && !repeated_ && !(committed && current_.attempt.writes))
    cause = co_await look_for_id(cause);
  // The caller may stop polling once it has the answer, and others cannot tell that these intents are void.
  if (untidy_ > 0 && !committed && !in_doubt) {
    const Time now = host_.env.now();
    co_await await_tidiness(std::min(deadline_, now + host_.patience.limit(now)));
  }
  report(repeated_ ? Cause{} : cause);
}

Task<> Transaction::await_tidiness(Time deadline) {
  while (untidy_ > 0 && deadline == Time::max()) co_await tidied_.wait();
  while (untidy_ > 0 && host_.env.now() < deadline) co_await tidied_.wait_at_most(deadline - host_.env.now());
}

Task<Cause> Transaction::decide() {
  if (!place_.is_first() && !co_await place_.await_turn(deadline_)) co_return kOutrun;
  if (host_.pace.dozed() > 0ns && !co_await stand_back()) co_return kOutrun;
  const Pace::Tally wanting(host_.pace.wanting);
  Cause cause = co_await settle_abandoned_records();
  if (cause.status != TESSERA_OK) co_return cause;

  for (bool waits = has_rival();; waits = true) {
    join_equal_snapshots();
    if (follows_a_snapshot()) {
      if (const std::optional<Cause> shared = co_await await_equal_snapshots()) co_return *shared;
    }
    cause = waits ? co_await await_turn() : Cause{};
    if (cause.status == TESSERA_OK) {
      begin_turn();
      cause = co_await attempt();
      deadline_ = time_to_prepare(*request_);
      end_attempt();
    }
    if (outlasted_id_) co_return kOutlastedId;
    if (co_await clear_the_way(cause)) continue;
    if (cause.status == TESSERA_OK && verdict_ != TESSERA_WRITE) co_return kRefused;
    if (cause.status != kMetIntent && cause.status != kAborted) co_return cause;
    if (host_.env.now() >= deadline_ || (lost_races_ > 0 && is_brief(*request_))) co_return kOutrun;
    if (obstacle_) standing_.ask_for(steps_[*obstacle_].hash());
    if (cause.status == kAborted) {
      ++endings_;
      // That is where others look for signs that it is alive.
      standing_.ask_for(steps_[current_.anchor].hash());
      co_await await_doubtful_expiry();
    }
  }
}

// Yields whether the attempt has lacked pages or room, which it has now seen to. It may set a new cause.
Task<bool> Transaction::clear_the_way(Cause& cause) {
  if (cause.status == TESSERA_OK && !repeated_ && only_reads()) cause = co_await run_reading_commands();
  if (cause.status == kCrowded) {
    TESSERA_PROBE("transaction made room among decisions");
    cause = co_await resolver_.sweep(steps_[obstacle_.value_or(0)].key(), deadline_, 0ms);
    co_return cause.status == TESSERA_OK;
  }
  if (cause.status != kLacksPages) co_return false;
  end_turn();
  // Others must not wait for it meanwhile.
  if (!copies_.empty()) standing_.leave();
  cause = co_await host_.engine.pages().make_copies(copies_, deadline_);
  for (const Step& step : steps_) {
    if (cause.status == TESSERA_OK) cause = co_await host_.engine.pages().supply(step.key(), deadline_);
  }
  if (cause.status == TESSERA_OK && host_.env.now() >= deadline_) cause = kNoPagesInTime;
  co_return cause.status == TESSERA_OK;
}

// They run before the commit, since their pages may be lost, or merged away by the time that it has ended.
Task<Cause> Transaction::run_reading_commands() {
  for (Step& step : steps_) {
    if (step.request->op != TESSERA_COLLECTION_GET) continue;
    Cause verdict;
    const Cause cause = co_await read_contents(*step.request, step.outcome.contents, host_.engine.pages(),
                                               deadline_, verdict);
    if (cause.status != TESSERA_OK) co_return cause;
    step.request->end(verdict);
  }
  co_return Cause{};
}

// A transaction may be refused by what it reads. An earlier write of this client must not be applied then.
Task<Cause> Transaction::settle_abandoned_records() {
  if ((function_ == nullptr && only_reads()) || TESSERA_MUTANT(refusal_overtakes_abandoned))
    co_return Cause{};
  WriteBatch looks(host_, deadline_, steps_.size());
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (host_.engine.may_apply_late(steps_[index].hash(), steps_[index].key()))
      looks.add(write_of_key(index), Role::kLook, current_.attempt);
  }
  if (!looks.all().empty()) co_await looks.join();
  for (const Part& look : looks.all()) {
    if (look.cause.status != TESSERA_OK && look.cause.status != TESSERA_UNKNOWN) co_return look.cause;
  }
  co_return Cause{};
}

Task<Cause> Transaction::attempt() {
  verdict_ = TESSERA_WRITE;
  commit_by_ms_.reset();
  last_before_attempt_ = host_.submitted;
  // A full cluster takes no locks, and must still serve snapshots and deletes.
  const auto is_full = [this](const Step& step) {
    const Shard* shard = host_.shard_of(step.hash());
    return shard != nullptr && shard->full();
  };
  if (lost_races_ >= kUnlockedTries && std::ranges::none_of(steps_, is_full)) return attempt_under_locks();
  if (function_ != nullptr) return attempt_function(request_->has_id);
  return only_reads() ? attempt_snapshot() : attempt_steps();
}

// A function that asks to write spends its request id, even if it leaves every value as it is.
bool Transaction::is_a_write() const {
  return !only_reads() || (function_ != nullptr && verdict_ == TESSERA_WRITE && request_->has_id);
}

// The key of `obstacle_` has changed since it was read.
Cause Transaction::lose_race() {
  ++lost_races_;
  return {kMetIntent};
}

// Reads every key, and tests the steps' conditions.
Task<Cause> Transaction::read_keys(Readings& readings) {
  PooledVector<Bytes> keys;
  keys.reserve(steps_.size());
  for (Step& step : steps_) {
    keys.push_back(step.key());
    step.outcome = {};
  }
  hoard_.begin_round();
  co_await resolver_.read_all(keys, {deadline_}, readings, &hoard_);
  obstacle_.reset();
  repeated_ = request_->has_id && is_repeat(readings);
  for (size_t index = 0; index < steps_.size() && !repeated_; ++index) {
    if (const Cause refusal = steps_[index].accept(readings[index]); refusal.status != TESSERA_OK)
      co_return refuse(index, refusal);
  }
  co_return Cause{};
}

// Reads the keys again. If none has changed, all were like that at the instant between the two rounds.
Task<Cause> Transaction::confirm(Readings& readings, bool& unchanged) {
  unchanged = steps_.size() <= 1 || TESSERA_MUTANT(no_second_read);
  if (unchanged) co_return Cause{};
  const int64_t horizon_ms = host_.cluster.time().horizon_ms();
  co_await await_doubtful_expiry();
  Readings earlier = std::exchange(readings, {});
  for (Reading& reading : earlier) reading.owner = {};
  const Cause cause = co_await read_keys(readings);
  const auto changed = std::ranges::mismatch(earlier, readings, [](const Reading& one, const Reading& other) {
    if (TESSERA_MUTANT(absent_by_value) && !one.contents.present) return !other.contents.present;
    return one.stamp == other.stamp && one.contents.present == other.contents.present;
  });
  unchanged = changed.in1 == earlier.end();
  if (cause.status == TESSERA_OK && !unchanged) obstacle_ = changed.in1 - earlier.begin();
  // This client's time may have been set back since that wait.
  unchanged = unchanged && first_expiry_ms() > horizon_ms;
  co_return cause;
}

Task<Cause> Transaction::attempt_snapshot() {
  Readings readings;
  Cause cause = co_await read_keys(readings);
  // A version that a condition names was current before the transaction began, as if read in a round before.
  bool unchanged = std::ranges::all_of(
      steps_, [](const Step& step) { return step.request->condition == TESSERA_IF_VERSION; });
  for (int tries = 0; cause.status == TESSERA_OK && !repeated_ && !unchanged; ++tries) {
    if (tries > (lost_races_ > 0 ? 0 : kUnlockedTries)) co_return lose_race();
    cause = co_await confirm(readings, unchanged);
  }
  co_return cause;
}

// As an update does, it goes on without the cluster's time if no expiry and no request id is involved.
Task<Cause> Transaction::attempt_function(bool needs_time) {
  reset_steps();
  const std::optional<ClusterTime> time = co_await resolver_.await_time(
      needs_time ? deadline_ : std::min(deadline_, host_.env.now() + kWaitForTime));
  if (!time && needs_time) co_return kNoTime;
  const ClusterTime shown = time.value_or(ClusterTime{0, host_.time_ms(host_.env.now())});
  Readings readings;
  Cause cause = co_await read_keys(readings);
  if (cause.status == TESSERA_OK && !repeated_) cause = call_function(shown, false);
  if (cause.status != TESSERA_OK || repeated_) co_return cause;
  const auto expires = [](const Step& step) {
    return step.request->expires_at_ms != 0 || step.outcome.contents.expires_at_ms != 0;
  };
  if (!time && std::ranges::any_of(steps_, expires)) co_return co_await attempt_function(true);
  bool unchanged = true;
  cause = co_await (!is_a_write() ? confirm(readings, unchanged) : attempt_steps());
  const bool changed = cause.status == TESSERA_CONFLICT || (cause.status == TESSERA_OK && !unchanged);
  co_return changed && !repeated_ && !declined_ ? lose_race() : cause;
}

// Makes each step a plain get again.
void Transaction::reset_steps() {
  for (Step& step : steps_) {
    if (!step.reads()) step.request = host_.make_write(step.key(), TESSERA_GET);
    step.request->condition = TESSERA_ALWAYS;
  }
}

// Shows the function what the steps have read, and turns them into its changes. Unless the keys are locked,
// each gets the condition that it is still as it was read.
Cause Transaction::call_function(ClusterTime time, bool locked) {
  // The reads may have waited for long, and a life must not begin before them.
  time.latest_ms =
      std::max(time.latest_ms, host_.cluster.peers().sender().clock().latest_unix_ms(host_.env.now()));
  for (size_t index = 0; index < steps_.size() && !request_->is_own; ++index) {
    if (steps_[index].outcome.contents.type != TESSERA_STRING) return refuse(index, kNoString);
  }
  PooledVector<tessera_item> items;
  PooledVector<tessera_item*> pointers;
  items.reserve(steps_.size());
  pointers.reserve(steps_.size());
  for (const Step& step : steps_) {
    pointers.push_back(&items.emplace_back(item_of(step.outcome.contents, step.outcome.version, time)));
    items.back().key = {step.key().data(), step.key().size()};
  }
  const Time called = host_.env.now();
  Pages& pages = host_.engine.pages();
  pages.cache().begin_run(nullptr, &copies_);
  verdict_ = function_(request_->update_context, pointers.data(), pointers.size());
  request_->awaits_fate = request_->is_own && (items.front().reserved_type & kAwaitsItsFate) != 0;
  longest_run_ = std::max(longest_run_, host_.env.now() - called);
  Cause lack = pages.judge_copies(copies_);
  if (!copies_.empty()) {
    if (is_brief(*request_)) lack = kNotBrief;
    if (copies_from_ms_ == 0) copies_from_ms_ = host_.time_ms(host_.env.now());
    commit_by_ms_ = copies_from_ms_ + kCommitCopiesWithinMs;
  }
  for (size_t index = 0; index < steps_.size() && !pages.cache().wants().empty(); ++index) {
    const Step& step = steps_[index];
    const Shard* shard = host_.shard_of(step.hash());
    const Cause its =
        pages.judge_run(step.key(), step.outcome.contents.value, shard != nullptr && shard->full());
    if (its.status != TESSERA_OK) lack = its;
  }
  if (lack.status != TESSERA_OK) {
    verdict_ = TESSERA_WRITE;  // That of this run does not count.
    return lack;
  }
  // The function may have given one key another's name as its value, so the old requests last until the end.
  PooledVector<std::unique_ptr<Submission>> replaced;
  replaced.reserve(steps_.size());
  for (size_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    const tessera_item& item = items[index];
    if (verdict_ == TESSERA_WRITE && item.action == TESSERA_WRITE) {
      if (const Cause misuse = check_item(item, host_.cluster.geometry().max_value_bytes);
          misuse.status != TESSERA_OK)
        return refuse(index, misuse);
      replaced.push_back(
          std::exchange(step.request, host_.make_write(step.key(), TESSERA_PUT, bytes(item.value))));
      step.request->expires_at_ms = item.expires_at_ms;
      if (request_->is_own) step.request->type = static_cast<uint8_t>(item.reserved_type);
      if (item.expires_at_ms > time.latest_ms && item.expires_at_ms != step.outcome.contents.expires_at_ms)
        note_life(time.latest_ms, item.expires_at_ms - time.latest_ms);
    } else if (verdict_ == TESSERA_WRITE && item.action == TESSERA_REMOVE) {
      replaced.push_back(std::exchange(step.request, host_.make_write(step.key(), TESSERA_DELETE)));
    }
    if (locked) continue;
    step.request->version = step.outcome.version;
    step.request->condition = step.outcome.version.slot != 0 ? TESSERA_IF_VERSION : TESSERA_IF_ABSENT;
  }
  return {};
}

void Transaction::report(Cause cause) {
  Submission& request = *request_;
  request.end(cause);
  request.step_bytes += hoard_.counted();
  request.result.repeated = repeated_ ? 1 : 0;
  if (obstacle_) request.hash = steps_[*obstacle_].hash();
  const bool applied = cause.status == TESSERA_OK;
  const bool names_step = obstacle_ && verdict_ == TESSERA_WRITE && cause.status != TESSERA_UNKNOWN &&
                          cause.status != TESSERA_SPENT;
  if (!repeated_ && (applied || names_step)) {
    request.page = std::make_unique<ScanPage>();
    ScanPage& page = *request.page;
    page.entries.reserve(steps_.size());
    page.records.reserve((2 * steps_.size()) + 1);
    const Buffer reports = page.records.emplace_back(steps_.size() * sizeof(StepReport));
    for (size_t index = 0; index < steps_.size(); ++index) {
      const auto& [step, outcome, dozers] = steps_[index];
      tessera_entry entry{.key = {step->key().data(), step->key().size()}};
      StepReport report{.status = index == obstacle_ ? cause.status : TESSERA_OK};
      page.records.push_back(step->data);
      if (applied) {
        entry.expires_at_ms = outcome.contents.expires_at_ms;
        report = {outcome.found ? TESSERA_OK : TESSERA_ABSENT,
                  outcome.contents.present ? outcome.version : tessera_version{}, outcome.counter};
      }
      if (applied && step->op == TESSERA_GET && step->condition == TESSERA_ALWAYS && function_ == nullptr) {
        entry.value = {outcome.contents.value.data(), outcome.contents.value.size()};
        page.records.push_back(outcome.owner);
        if (outcome.contents.type != TESSERA_STRING)
          report = {TESSERA_INVALID, outcome.version, outcome.contents.type};
      }
      if (applied && is_on_collection(step->op)) {
        const Buffer& reply = page.records.emplace_back(report_command(steps_[index], report));
        entry.value = {reply.data(), reply.size()};
      }
      page.entries.push_back(entry);
      store(reports.data() + (index * sizeof report), report);
    }
    request.result.value = {reports.data(), reports.size()};
    request.result.entries = page.entries.data();
    request.result.entry_count = page.entries.size();
  }
  // The engine names the servers that did not answer.
  host_.engine.finish(*request_.release(), cause.kind == Cause::Kind::kNoAnswer ? cause : Cause{}, false);
}

}  // namespace tessera
