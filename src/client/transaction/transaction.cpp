#include "client/transaction/transaction.h"

#include <ranges>

#include "base/check.h"
#include "client/request.h"
#include "client/write/plan.h"

namespace tessera {
namespace {

// How often a transaction reads its keys without locks, and finds them changed, before it locks them.
constexpr int kUnlockedTries = 2;
constexpr int kMostDoublings = 4;
constexpr Duration kBetweenLooks = 25ms;

constexpr Cause kContested{TESSERA_CONFLICT, "another transaction wants one of the keys"};
constexpr Cause kRefused{TESSERA_CONFLICT, "the transaction's function refused"};

bool only_reads(const Steps& steps) { return std::ranges::all_of(steps, &Step::reads); }

}  // namespace

Cause Step::accept(const Reading& reading) {
  if (reading.cause.status != TESSERA_OK) return reading.cause;
  outcome = {.contents = reading.contents,
             .owner = reading.owner,
             .version = reading.version,
             .found = reading.contents.present};
  return check_condition(request->condition, request->version, reading.contents.present, reading.version);
}

Transaction::Transaction(Host& host, Resolver& resolver, Submission& request, Steps steps,
                         tessera_transaction_fn function, bool one_try)
    : host_(host),
      resolver_(resolver),
      request_(request),
      steps_(std::move(steps)),
      function_(function),
      one_try_(one_try),
      place_(resolver.queue(), host.env()),
      standing_(resolver.wait_list(), new_priority(host, request.submitted)) {
  if (function_ == nullptr && only_reads(steps_)) return;
  place_.enter(steps_ | std::views::transform([](const Step& step) { return step.request->hash; }));
}

Task<> Transaction::run() {
  Cause cause = co_await decide();
  // A refusal may be the work of an earlier try with the same id. That id was stored before the refusal.
  const bool refused = cause.status != TESSERA_OK && cause.status < TESSERA_UNAVAILABLE;
  if (refused && request_.has_id && !TESSERA_MUTANT(refusal_hides_id)) {
    const std::array anchor{steps_.front().key()};
    std::vector<Reading> readings;
    co_await resolver_.read_all(anchor, {request_.deadline}, readings);
    repeated_ = has_request_id(readings.front());
    if (readings.front().cause.status != TESSERA_OK) cause = readings.front().cause;
  }
  report(repeated_ ? Cause{} : cause);
}

Task<Cause> Transaction::decide() {
  if (!place_.is_first() && one_try_) co_return kContested;
  if (!place_.is_first() && !co_await place_.await_turn(request_.deadline)) co_return kOutrun;
  // Whoever writes no intent is in nobody's way.
  const Time now = host_.env().now();
  bool waits = false;
  for (const Step& step : steps_) {
    if (function_ == nullptr && step.reads()) continue;
    resolver_.wait_list().refresh(step.request->hash, now);
    waits = waits || (!one_try_ && steps_.size() > 1 && standing_.has_rival(step.request->hash));
  }
  for (bool in_time = now < request_.deadline; in_time; in_time = host_.env().now() < request_.deadline) {
    Cause cause;
    if (std::exchange(waits, true)) cause = co_await await_turn();
    if (cause.status == TESSERA_OK) cause = co_await attempt();
    end_attempt();
    if (cause.status == kCrowded) {
      TESSERA_PROBE("transaction made room among decisions");
      co_await resolver_.sweep(steps_[obstacle_.value_or(0)].key(), request_.deadline, 0ms);
      continue;
    }
    if (cause.status != kMetIntent && cause.status != kAborted)
      co_return cause.status == TESSERA_OK&& function_refused_ ? kRefused : cause;
    if (one_try_) co_return kContested;
    if (obstacle_) standing_.ask_for(steps_[*obstacle_].request->hash);
    if (cause.status == kAborted) {
      ++endings_;
      // That is where others look for signs that it is alive.
      standing_.ask_for(steps_[anchor_].request->hash);
    }
  }
  obstacle_.reset();
  co_return kOutrun;
}

// Waits until no older request wants any of the keys, and no intent is left on those that were wanted.
Task<Cause> Transaction::await_turn() {
  TESSERA_PROBE("transaction waited for its turn");
  if (watching_.empty()) watching_.spawn(watch_wait_lists());
  Indexes conditional;
  for (uint32_t index = 0; index < steps_.size() && function_ == nullptr; ++index) {
    if (steps_[index].request->condition != TESSERA_ALWAYS) conditional.push_back(index);
  }
  const auto is_wanted = [this](const Step& step) { return standing_.has_rival(step.request->hash); };
  for (const Step& step : steps_ | std::views::filter(is_wanted) | std::views::take(Standing::kMostKeys / 2))
    standing_.ask_for(step.request->hash);
  // One false condition ends it, and needs no turn.
  Cause cause = co_await check(conditional, {request_.deadline});
  if (cause.status != TESSERA_OK) co_return cause;
  obstacle_.reset();
  const auto is_behind = [this](const Step& step) { return standing_.is_behind(step.request->hash); };
  for (;;) {
    if (!co_await standing_.await(request_.deadline)) co_return kOutrun;
    const auto next = std::ranges::find_if(steps_, is_behind);
    if (next == steps_.end()) break;
    standing_.ask_for(next->request->hash);
  }
  use_standing();

  TaskGroup waits(host_.env());
  for (uint32_t index = 0; index < steps_.size(); ++index) {
    if (standing_.has_asked_for(steps_[index].request->hash))
      waits.spawn(clear_for(index, {request_.deadline}, cause));
  }
  const Cause refusal = co_await check(std::move(conditional), {request_.deadline});
  const std::optional<uint32_t> refused = obstacle_;
  co_await waits.join();
  co_return refusal.status != TESSERA_OK ? refuse(refused.value_or(0), refusal) : cause;
}

// A dead client's word lapses only once it has been seen to stand still. If each shard's table were read only
// when its key's turn came, the waits for one dead client would add up.
Task<> Transaction::watch_wait_lists() {
  while (!TESSERA_MUTANT(one_wait_list_at_a_time)) {
    co_await sleep_for(host_.env(), kBetweenLooks);
    const Time now = host_.env().now();
    for (const Step& step : steps_) resolver_.wait_list().refresh(step.request->hash, now);
  }
}

// It may be too large or too slow ever to end within the others' patience, so each try may take longer.
void Transaction::use_standing() {
  standing_.use_for(host_.patience.limit(host_.env().now()) * (1 << std::min(endings_, kMostDoublings)));
}

Task<> Transaction::clear_for(uint32_t index, Waiter waiter, Cause& failure) {
  const Cause cause = co_await resolver_.clear(steps_[index].key(), waiter);
  if (cause.status != TESSERA_OK) failure = refuse(index, cause);
}

Task<Cause> Transaction::attempt() {
  if (lost_races_ >= kUnlockedTries) return attempt_under_locks();
  if (function_ != nullptr) return attempt_function();
  return only_reads(steps_) ? attempt_snapshot() : attempt_steps();
}

// The key of `obstacle_` has changed since it was read.
Cause Transaction::lose_race() {
  ++lost_races_;
  return {kMetIntent};
}

// Reads every key, and tests the steps' conditions.
Task<Cause> Transaction::read_keys(std::vector<Reading>& readings) {
  PooledVector<Bytes> keys;
  for (const Step& step : steps_) keys.push_back(step.key());
  co_await resolver_.read_all(keys, {request_.deadline}, readings);
  obstacle_.reset();
  repeated_ = !steps_.empty() && has_request_id(readings.front());
  for (uint32_t index = 0; index < steps_.size() && !repeated_; ++index) {
    if (const Cause refusal = steps_[index].accept(readings[index]); refusal.status != TESSERA_OK)
      co_return refuse(index, refusal);
  }
  co_return Cause{};
}

// Reads the keys again. If none has changed, all were like that at the instant between the two rounds.
Task<Cause> Transaction::confirm(std::vector<Reading>& readings, bool& unchanged) {
  unchanged = steps_.size() <= 1 || TESSERA_MUTANT(no_second_read);
  if (unchanged) co_return Cause{};
  const std::vector<Reading> earlier = std::move(readings);
  const Cause cause = co_await read_keys(readings);
  const auto changed = std::ranges::mismatch(earlier, readings, [](const Reading& one, const Reading& other) {
    if (TESSERA_MUTANT(absent_by_value) && !one.contents.present) return !other.contents.present;
    return one.stamp != Word{} && one.stamp == other.stamp && one.contents.present == other.contents.present;
  });
  unchanged = changed.in1 == earlier.end();
  if (cause.status == TESSERA_OK && !unchanged) obstacle_ = changed.in1 - earlier.begin();
  co_return cause;
}

Task<Cause> Transaction::attempt_snapshot() {
  std::vector<Reading> readings;
  Cause cause = co_await read_keys(readings);
  // A version that a condition names was current before the transaction began, as if read in a round before.
  bool unchanged = std::ranges::all_of(
      steps_, [](const Step& step) { return step.request->condition == TESSERA_IF_VERSION; });
  for (int tries = 0; cause.status == TESSERA_OK && !repeated_ && !unchanged; ++tries) {
    if (tries > (one_try_ || lost_races_ > 0 ? 0 : kUnlockedTries)) co_return lose_race();
    cause = co_await confirm(readings, unchanged);
  }
  co_return cause;
}

Task<Cause> Transaction::attempt_function() {
  reset_steps();
  std::vector<Reading> readings;
  Cause cause = co_await read_keys(readings);
  if (cause.status == TESSERA_OK && !repeated_) cause = call_function(false);
  if (cause.status != TESSERA_OK || repeated_) co_return cause;
  bool unchanged = true;
  cause = only_reads(steps_) ? co_await confirm(readings, unchanged) : co_await attempt_steps();
  const bool changed = cause.status == TESSERA_CONFLICT || (cause.status == TESSERA_OK && !unchanged);
  co_return changed && !repeated_ ? lose_race() : cause;
}

// Makes each step a plain get again.
void Transaction::reset_steps() {
  for (Step& step : steps_) {
    if (!step.reads()) step.request = make_submission(host_, TESSERA_GET, step.key());
    step.request->condition = TESSERA_ALWAYS;
  }
}

// Shows the function what the steps have read, and turns them into its changes. Unless the keys are locked,
// each gets the condition that it is still as it was read.
Cause Transaction::call_function(bool locked) {
  PooledVector<tessera_item> items;
  PooledVector<tessera_item*> pointers;
  items.reserve(steps_.size());
  for (const Step& step : steps_) {
    pointers.push_back(&items.emplace_back(item_of(step.outcome.contents, step.outcome.version)));
    items.back().key = {step.key().data(), step.key().size()};
  }
  function_refused_ = function_(request_.update_context, pointers.data(), pointers.size()) != TESSERA_WRITE;
  // The function may have given one key another's name as its value, so the old requests last until the end.
  PooledVector<std::unique_ptr<Submission>> replaced;
  for (uint32_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    const tessera_item& item = items[index];
    if (!function_refused_ && item.action == TESSERA_WRITE) {
      if (const Cause misuse = check_item(item, host_.cluster().geometry().max_value_bytes);
          misuse.status != TESSERA_OK)
        return refuse(index, misuse);
      replaced.push_back(
          std::exchange(step.request, make_submission(host_, TESSERA_PUT, step.key(), bytes(item.value))));
      step.request->type = static_cast<uint8_t>(item.type);
      step.request->expires_at_ms = item.expires_at_ms;
    } else if (!function_refused_ && item.action == TESSERA_REMOVE) {
      replaced.push_back(std::exchange(step.request, make_submission(host_, TESSERA_DELETE, step.key())));
    }
    if (locked) continue;
    step.request->version = step.outcome.version;
    step.request->condition = step.outcome.version.slot != 0 ? TESSERA_IF_VERSION : TESSERA_IF_ABSENT;
  }
  return {};
}

bool Transaction::has_request_id(const Reading& anchor) const {
  for (size_t at = 0; request_.has_id && at < anchor.request_ids.size(); at += sizeof(RequestId)) {
    const auto id = load<RequestId>(anchor.request_ids.data() + at);
    if (same_id(id, request_.id) && int64_t{id.forget_at_s} * 1000 > host_.time_ms()) return true;
  }
  return false;
}

void Transaction::report(Cause cause) {
  request_.end(cause);
  request_.result.repeated = repeated_ ? 1 : 0;
  const bool applied = cause.status == TESSERA_OK;
  if (repeated_ || (!applied && (!obstacle_ || function_refused_ || cause.status == TESSERA_UNKNOWN))) return;
  request_.page = std::make_unique<ScanPage>();
  ScanPage& page = *request_.page;
  page.entries.reserve(steps_.size());
  page.records.reserve(steps_.size());
  for (const Step& step : steps_) {
    tessera_entry& entry =
        page.entries.emplace_back(tessera_entry{.key = {step.key().data(), step.key().size()}});
    page.records.push_back(step.request->data);
    if (!applied) continue;
    const StepOutcome& outcome = step.outcome;
    entry.expires_at_ms = outcome.contents.expires_at_ms;
    entry.type = outcome.contents.type;
    entry.status = outcome.found ? TESSERA_OK : TESSERA_ABSENT;
    entry.version = outcome.version;
    entry.counter = outcome.counter;
    if (!step.reads() || step.request->condition != TESSERA_ALWAYS || function_ != nullptr) continue;
    entry.value = {outcome.contents.value.data(), outcome.contents.value.size()};
    page.records.push_back(outcome.owner);
  }
  if (!applied) page.entries[obstacle_.value_or(0)].status = cause.status;
  request_.result.entries = page.entries.data();
  request_.result.entry_count = page.entries.size();
}

}  // namespace tessera
