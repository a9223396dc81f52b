#include "client/transaction/transactions.h"

#include <ranges>

#include "base/check.h"
#include "client/pages/pages.h"
#include "client/request.h"

namespace tessera {

bool Transactions::submit(const tessera_request& given, std::unique_ptr<Submission> request,
                          std::string& error) {
  Steps steps;
  steps.reserve(given.step_count);
  const int64_t now_ms = host_.cluster.peers().sender().clock().unix_ms(request->submitted);
  for (const tessera_request& step : std::span(given.steps, given.step_count)) {
    steps.emplace_back(make_request(step, host_.hash_of(bytes(step.key)), now_ms, error));
    if (!steps.back().request) return false;
    if (is_on_collection(step.op))
      set_draws(*steps.back().request, request->submitted, mix(host_.submitted) + steps.size());
  }
  tasks_.spawn(run(std::make_unique<Transaction>(host_, resolver_, queue_, std::move(request),
                                                 std::move(steps), given.transaction)));
  return true;
}

Task<> Transactions::run(std::unique_ptr<Transaction> transaction) {
  // Nothing may be sent, drawn or called inside the submit.
  co_await sleep_for(host_.env, 0ns);
  co_await transaction->run();
  {
    // After this long any client clears up, so a flush need not wait for servers that may never answer.
    const Pace::Tally tidying(tidying_);
    co_await transaction->await_tidiness(
        TESSERA_MUTANT(untidy_for_ever) ? Time::max() : host_.env.now() + (kAbandonedAfterMs * 1ms));
  }
  co_await transaction->await_tidiness();
}

void Transactions::hold(std::unique_ptr<Submission> write) {
  TESSERA_PROBE("write waited for a transaction");
  const auto [key, first] = held_.try_emplace(std::string(write->key()));
  if (write->deadline < next_deadline_ && !TESSERA_MUTANT(held_past_deadline))
    deadline_timer_.at(next_deadline_ = write->deadline);
  key->second.push_back(std::move(write));
  if (first) tasks_.spawn(release_when_free(key));
}

void Transactions::end_late_writes() {
  const Time now = host_.env.now();
  next_deadline_ = Time::max();
  for (auto& [key, writes] : held_) {
    for (std::unique_ptr<Submission>& write : writes) {
      if (write->deadline <= now) {
        const Cause cause = write->result.status == kLacksPages ? kNoPagesInTime : kOutrun;
        host_.engine.finish(*write.release(), cause, false);
      } else {
        next_deadline_ = std::min(next_deadline_, std::max(write->deadline, now + 1ms));
      }
    }
    std::erase(writes, nullptr);
  }
  if (next_deadline_ != Time::max()) deadline_timer_.at(next_deadline_);
}

// Gives the key's writes back to the engine, in their order, once its intent has gone.
Task<> Transactions::release_when_free(Held::iterator key) {
  // The engine is in the middle of ending their row.
  co_await sleep_for(host_.env, 0ns);
  auto& writes = key->second;
  if (writes.empty()) {
    held_.erase(key);
    co_return;
  }
  if (writes.front()->result.status == kLacksPages) co_return co_await release_with_pages(key);
  // They go as soon as the key is free, ahead of any transaction. They ask only so that it stays free for
  // them.
  Standing standing(resolver_.wait_list());
  standing.count_age_from(writes.front()->submitted);
  standing.use_for(kTidyUpLimit);
  standing.ask_for(writes.front()->hash);
  const Pace::Tally holding(host_.pace.holding);
  const bool crowded = writes.front()->result.status == kCrowded;
  std::optional<TransactionId> lost;
  while (!writes.empty()) {
    const Time deadline =
        std::ranges::min(writes | std::views::transform([](const auto& write) { return write->deadline; }));
    const Cause cause = co_await (crowded ? resolver_.sweep(key->first, deadline, 0ms)
                                          : resolver_.clear(key->first, {deadline}, lost));
    if (cause.status == TESSERA_OK || lost) break;
    // The others may have more time, unless it was not time that was lacking.
    if (host_.env.now() >= deadline) {
      end_late_writes();
    } else {
      for (auto& write : std::exchange(writes, {})) host_.engine.finish(*write.release(), cause, false);
    }
  }
  const auto entry = held_.extract(key);
  if (!entry.mapped().empty()) {
    standing.use_for(host_.patience.limit(host_.env.now()));
    // The engine plans this write together with theirs, so it also shows when those have ended.
    const Attempt attempt{.terms = {.id = lost.value_or(TransactionId{})}};
    WriteBatch companion(host_, entry.mapped().back()->deadline);
    companion.add(entry.key(), lost ? Role::kGiveUp : Role::kLook, attempt);
    for (std::unique_ptr<Submission>& write : entry.mapped()) host_.engine.start(std::move(write));
    co_await companion.join();
  }
  standing.leave();
}

// Only the first is known to need the pages. A delete behind it must get its turn even if they are lost.
Task<> Transactions::release_with_pages(Held::iterator key) {
  auto& writes = key->second;
  const Time deadline = writes.front()->deadline;
  const Cause cause = co_await host_.engine.pages().supply(key->first, deadline);
  if (host_.env.now() >= deadline) {
    end_late_writes();
  } else if (cause.status != TESSERA_OK) {
    host_.engine.finish(*writes.front().release(), cause, false);
    writes.erase(writes.begin());
  }
  const auto entry = held_.extract(key);
  for (std::unique_ptr<Submission>& write : entry.mapped()) host_.engine.start(std::move(write));
}

}  // namespace tessera
