// When a transaction takes its turn on its keys. Only progress rests on this.
#include <ranges>

#include "base/check.h"
#include "client/transaction/transaction.h"

namespace tessera {
namespace {

constexpr int kMostDoublings = 4;
constexpr Duration kBetweenLooks = 25ms;
// Nobody needs to stand back from a key that no other client has written for so long.
constexpr Duration kQuietKey = 100ms;

}  // namespace

// See Pace. False if the deadline came first.
Task<bool> Transaction::stand_back() {
  if (function_ == nullptr && only_reads()) co_return true;
  const auto end_of_debt = [this](const Step& step) { return host_.pace.stands_back_until(step.hash()); };
  const Step& owed = *std::ranges::max_element(steps_, {}, end_of_debt);
  // It keeps most of its time, which a failover may need.
  const Time until =
      std::min(end_of_debt(owed), request_->submitted + ((deadline_ - request_->submitted) / 5));
  const std::array key{owed.key()};
  for (std::optional<Word> stamp; host_.env.now() < until;) {
    Readings readings;
    co_await resolver_.read_all(key, {until}, readings);
    if (std::exchange(stamp, readings[0].stamp) == readings[0].stamp &&
        !TESSERA_MUTANT(stands_back_for_nobody)) {
      host_.pace.forgive(owed.hash());
      break;
    }
    co_await sleep_for(host_.env, std::min(kQuietKey, until - host_.env.now()));
  }
  const Pace::Tally wanting(host_.pace.wanting);
  co_return co_await host_.pace.await_waking(deadline_);
}

// It also has the keys' wait lists read, ahead of the first claim.
bool Transaction::has_rival() {
  const Time now = host_.env.now();
  bool found = false;
  for (const Step& step : steps_) {
    // Whoever writes no intent is in nobody's way.
    if (steps_.size() == 1 || (function_ == nullptr && step.reads())) continue;
    resolver_.wait_list().refresh(step.hash(), now);
    found = found || standing_.has_rival(step.hash());
  }
  return found;
}

// Waits until no older request wants any of the keys, and any intent that it has met is gone.
Task<Cause> Transaction::await_turn() {
  TESSERA_PROBE("transaction waited for its turn");
  end_turn();
  const bool met_obstacle = obstacle_.has_value();
  if (!watching_) watching_.emplace().spawn(watch_wait_lists());
  Indexes conditional;
  for (size_t index = 0; index < steps_.size() && function_ == nullptr; ++index) {
    if (steps_[index].request->condition != TESSERA_ALWAYS) conditional.push_back(index);
  }
  const auto is_wanted = [this](const Step& step) { return standing_.has_rival(step.hash()); };
  for (const Step& step : steps_ | std::views::filter(is_wanted) | std::views::take(Standing::kMostKeys / 2))
    standing_.ask_for(step.hash());
  // One false condition ends it, and needs no turn.
  Cause cause;
  if (!conditional.empty()) cause = co_await check(std::move(conditional), {deadline_});
  if (cause.status != TESSERA_OK) co_return cause;
  obstacle_.reset();
  const auto is_behind = [this](const Step& step) { return standing_.is_behind(step.hash()); };
  bool followed = false;
  for (;;) {
    if (!co_await standing_.await(deadline_, followed)) co_return kOutrun;
    const auto next = std::ranges::find_if(steps_, is_behind);
    if (next == steps_.end()) break;
    standing_.ask_for(next->hash());
  }
  begin_turn();
  use_standing();
  // The one before it is usually finishing its keys, in the order in which this one will need them.
  if (followed || !met_obstacle) co_return cause;

  TaskGroup waits(host_.env);
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (standing_.has_asked_for(steps_[index].hash())) waits.spawn(clear_for(index, {deadline_}, cause));
  }
  co_await waits.join();
  co_return cause;
}

// Other transactions hold or await these steps' keys. It keeps what it holds if they are all younger.
Task<Cause> Transaction::wait_for(const Indexes& indexes) {
  if (!watching_) watching_.emplace().spawn(watch_wait_lists());
  for (const size_t index : indexes | std::views::take(Standing::kMostKeys - 1))
    standing_.ask_for(steps_[index].hash());
  if (current_.held.empty()) co_return refuse(indexes.front(), {kMetIntent});
  standing_.ask_for(steps_[current_.anchor].hash());
  use_standing();
  for (const size_t index : indexes) {
    if (standing_.is_behind(steps_[index].hash())) co_return refuse(index, {kMetIntent});
  }
  Cause failure;
  TaskGroup waits(host_.env);
  for (const size_t index : indexes) waits.spawn(clear_for(index, holder(), failure));
  co_await waits.join();
  co_return failure;
}

void Transaction::begin_turn() {
  if (turn_) return;
  turn_.emplace(host_.pace.holding);
  dozed_before_turn_ = host_.pace.dozed();
}

void Transaction::end_turn() {
  if (!turn_) return;
  turn_.reset();
  if (host_.pace.dozed() == 0ns && !watching_) return;
  for (Step& step : steps_) {
    if (standing_.has_asked_for(step.hash()) || standing_.has_rival(step.hash()))
      step.dozers = 1 + standing_.count_sleeping_rivals(step.hash());
  }
  pay_for_dozing(dozed_before_turn_);
}

// It has been in others' way since Pace::dozed() was at that.
void Transaction::pay_for_dozing(Duration since) {
  const Duration excess = host_.pace.dozed() - since;
  for (const Step& step : steps_) {
    if (excess > 0ns && step.dozers > 0) host_.pace.charge(step.hash(), excess, step.dozers);
  }
}

// It may be too large or too slow ever to end within the others' patience, so each try may take longer.
void Transaction::use_standing() {
  standing_.use_for(host_.patience.limit(host_.env.now()) * (1 << std::min(endings_, kMostDoublings)));
}

// A dead client's word lapses only once it has been seen to stand still. If each shard's table were read only
// when its key's turn came, the waits for one dead client would add up.
Task<> Transaction::watch_wait_lists() {
  while (!TESSERA_MUTANT(one_wait_list_at_a_time)) {
    co_await sleep_for(host_.env, kBetweenLooks);
    const Time now = host_.env.now();
    for (const Step& step : steps_) resolver_.wait_list().refresh(step.hash(), now);
  }
}

Task<> Transaction::clear_for(size_t index, Waiter waiter, Cause& failure) {
  std::optional<TransactionId> lost;
  const Cause cause = co_await resolver_.clear(steps_[index].key(), waiter, lost);
  if (cause.status != TESSERA_OK) failure = refuse(index, cause);
}

}  // namespace tessera
