#include "client/transaction/transactions.h"

#include <ranges>

#include "base/check.h"
#include "client/request.h"
#include "client/transaction/members.h"

namespace tessera {

bool Transactions::submit(const tessera_request& given, std::unique_ptr<Submission> request,
                          std::string& error) {
  const uint64_t seed = host_.cluster().geometry().hash_seed;
  Steps steps;
  std::span<const tessera_request> given_steps;
  if (given.op == TESSERA_TRANSACTION) given_steps = steps_of(given);
  if (given.op == TESSERA_PUT || given.op == TESSERA_INCREMENT) given_steps = {&given, 1};
  steps.reserve(given_steps.size());
  const int64_t now_ms = host_.cluster().peers().sender().cluster_ms(request->submitted);
  for (const tessera_request& step : given_steps) {
    steps.emplace_back(make_request(step, KeyHash(bytes(step.key), seed), now_ms, error));
    if (!steps.back().request) return false;
  }
  if (given.group.size != 0) {
    if (std::ranges::any_of(steps,
                            [](const Step& step) { return step.key().starts_with(TESSERA_GROUP_PREFIX); })) {
      error = "a group's list cannot be a member of a group";
      return false;
    }
    tasks_.spawn(run_on_group(std::move(request), std::move(steps), list_key_of(bytes(given.group))));
    return true;
  }
  auto transaction = std::make_unique<Transaction>(host_, resolver_, *request, std::move(steps),
                                                   given.transaction, given.one_try != 0);
  tasks_.spawn(run(std::move(request), std::move(transaction)));
  return true;
}

Task<> Transactions::run(std::unique_ptr<Submission> request, std::unique_ptr<Transaction> transaction) {
  // A function must not run inside the submit.
  co_await sleep_for(host_.env(), 0ns);
  co_await transaction->run();
  host_.answer(std::move(request), {});
}

Task<> Transactions::run_on_group(std::unique_ptr<Submission> request, Steps steps, std::string list) {
  if (request->op == TESSERA_SCAN) {
    co_await groups_.scan(*request, std::move(list));
  } else if (request->op == TESSERA_ERASE_GROUP) {
    co_await groups_.erase(*request, std::move(list));
  } else {
    co_await groups_.write(*request, std::move(steps), std::move(list));
  }
  host_.answer(std::move(request), {});
}

void Transactions::take(std::unique_ptr<Submission> request) {
  if (request->op == TESSERA_GET) return tasks_.spawn(finish_get(std::move(request)));
  if (request->op == TESSERA_SCAN) return tasks_.spawn(finish_scan(std::move(request)));
  TESSERA_PROBE("write waited for a transaction");
  const auto [key, first] = parked_.try_emplace(std::string(request->key()));
  key->second.push_back(std::move(request));
  if (first) tasks_.spawn(unpark(key));
}

Task<> Transactions::finish_get(std::unique_ptr<Submission> request) {
  Reading reading;
  co_await resolver_.read_past(*request, {request->deadline}, reading);
  const KeyContents& contents = reading.contents;
  request->answer = reading.owner;
  request->result = {.tag = request->result.tag,
                     .value = {contents.value.data(), contents.value.size()},
                     .version = contents.present ? reading.version : tessera_version{},
                     .expires_at_ms = contents.expires_at_ms,
                     .type = contents.type};
  request->end(contents.present ? Cause{} : kAbsent);
  host_.answer(std::move(request), reading.cause);
}

Task<> Transactions::finish_scan(std::unique_ptr<Submission> request) {
  ScanPage& page = *request->page;
  std::vector<Reading> readings;
  co_await resolver_.read_all(page.pending, {request->deadline}, readings);
  Cause failure;
  for (size_t i = 0; i < readings.size(); ++i) {
    if (readings[i].cause.status != TESSERA_OK) failure = readings[i].cause;
    if (readings[i].contents.present) page.add(page.pending[i], readings[i].contents, readings[i].owner);
  }
  request->result.entries = page.entries.data();
  request->result.entry_count = page.entries.size();
  host_.answer(std::move(request), failure);
}

// Gives the key's writes back to the engine, in their order, once its intent has gone.
Task<> Transactions::unpark(Parked::iterator key) {
  auto& writes = key->second;
  // They go as soon as the key is free, ahead of any transaction. They ask only so that it stays free for
  // them.
  Standing standing(resolver_.wait_list(), new_priority(host_, writes.front()->submitted));
  standing.ask_for(writes.front()->hash);
  while (!writes.empty()) {
    const Time deadline =
        std::ranges::min(writes | std::views::transform([](const auto& write) { return write->deadline; }));
    const Cause cause = co_await resolver_.clear(key->first, {deadline});
    if (cause.status == TESSERA_OK) break;
    // The others may have more time, unless it was not time that was lacking.
    const Time now = host_.env().now();
    for (std::unique_ptr<Submission>& write : writes) {
      if (write->deadline <= now || now < deadline) host_.answer(std::exchange(write, nullptr), cause);
    }
    std::erase(writes, nullptr);
  }
  const auto entry = parked_.extract(key);
  if (entry.mapped().empty()) co_return;
  standing.use_for(host_.patience.limit(host_.env().now()));
  // This write changes nothing. The engine makes it together with theirs, so it shows when those have ended.
  const Attempt none;
  Batch companion(host_, entry.mapped().back()->deadline);
  companion.write(entry.key(), Role::kCollect, none);
  for (std::unique_ptr<Submission>& write : entry.mapped()) host_.start(std::move(write));
  co_await companion.join();
}

}  // namespace tessera
