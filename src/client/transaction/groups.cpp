#include "client/transaction/groups.h"

#include <algorithm>
#include <charconv>

#include "client/transaction/members.h"

namespace tessera {
namespace {

constexpr size_t kKeysAtOnce = 256;
constexpr Duration kPruningLimit = 10s;

// A scan goes through the members in this order, which does not change as others come and go. It is never
// zero.
uint64_t place_of(Bytes key) { return KeyHash(key, 0).low | 1; }

}  // namespace

Task<> Groups::write(Submission& request, Steps steps, std::string list) {
  std::string names;
  for (const Step& step : steps) {
    if (step.request->op == TESSERA_PUT || step.request->op == TESSERA_INCREMENT)
      append_key(names, step.key());
  }
  if (!names.empty()) steps.emplace_back(make_submission(host_, kJoin, list, names));
  const std::string key(steps.empty() ? Bytes() : steps.front().key());
  co_await Transaction(host_, resolver_, request, std::move(steps)).run();

  tessera_result& result = request.result;
  // Like any repeated increment, it returns the counter as it is now.
  if (request.op == TESSERA_INCREMENT && result.repeated != 0) {
    const Reading now = co_await read_key(key, request.deadline);
    if (now.cause.status != TESSERA_OK) co_return request.end({TESSERA_UNKNOWN, now.cause.message});
    const Bytes digits = now.contents.value;
    std::from_chars(digits.data(), digits.data() + digits.size(), result.counter);
  }
  if (result.entry_count > 0 && !names.empty()) {
    --result.entry_count;  // The last step is not the user's.
    if (result.entries[result.entry_count].counter != 0 && pruning_.empty()) pruning_.spawn(prune(list));
  }
  if (request.op == TESSERA_TRANSACTION || result.entry_count == 0) co_return;
  const tessera_entry& only = result.entries[0];
  result = {.tag = result.tag,
            .status = result.status,
            .version = only.version,
            .expires_at_ms = only.expires_at_ms,
            .counter = only.counter,
            .message = result.message,
            .type = only.type};
}

Task<Reading> Groups::read_key(Bytes key, Time deadline) {
  std::vector<Reading> readings;
  co_await resolver_.read_all({&key, 1}, {deadline}, readings);
  co_return std::move(readings.front());
}

Task<> Groups::scan(Submission& request, std::string list) {
  ScanPage& page = *request.page;
  const Reading members = co_await read_key(list, request.deadline);
  if (members.cause.status != TESSERA_OK) co_return request.end(members.cause);
  std::vector<std::pair<uint64_t, Bytes>> ahead;
  for (const Bytes name : split_keys(members.contents.value)) {
    if (name.starts_with(request.key()) && place_of(name) >= page.cursor)
      ahead.emplace_back(place_of(name), name);
  }
  std::ranges::sort(ahead);
  std::vector<Bytes> names;
  for (size_t i = 0; i < ahead.size() && request.result.cursor == 0; ++i) {
    if (i >= std::min<size_t>(page.count, kKeysAtOnce) && ahead[i].first != ahead[i - 1].first) {
      request.result.cursor = ahead[i].first;
    } else {
      names.push_back(ahead[i].second);
    }
  }
  std::vector<Reading> readings;
  co_await resolver_.read_all(names, {request.deadline}, readings);
  page.records.push_back(members.owner);
  for (size_t i = 0; i < names.size(); ++i) {
    if (readings[i].cause.status != TESSERA_OK) co_return request.end(readings[i].cause);
    if (readings[i].contents.present) page.add(names[i], readings[i].contents, readings[i].owner);
  }
  request.result.entries = page.entries.data();
  request.result.entry_count = page.entries.size();
}

// With TESSERA_DELETE it deletes the keys too. With TESSERA_GET it requires them to be absent.
Task<> Groups::take_off_list(Submission& outcome, Bytes list, const Reading& read,
                             std::span<const Bytes> leaving, tessera_op op) {
  std::string rest;
  for (const Bytes name : split_keys(read.contents.value)) {
    if (!std::ranges::binary_search(leaving, name)) append_key(rest, name);
  }
  Steps steps;
  steps.emplace_back(make_submission(host_, rest.empty() ? TESSERA_DELETE : TESSERA_PUT, list, rest));
  steps.front().request->condition = TESSERA_IF_VERSION;
  steps.front().request->version = read.version;
  for (const Bytes name : leaving) {
    // Only a list that was written by hand can name itself, or a key that is too long.
    if (name == list || name.size() > kMaxKeyBytes) continue;
    steps.emplace_back(make_submission(host_, op, name));
    if (op == TESSERA_GET) steps.back().request->condition = TESSERA_IF_ABSENT;
  }
  co_await Transaction(host_, resolver_, outcome, std::move(steps)).run();
}

Task<> Groups::erase(Submission& request, std::string list) {
  for (bool changed = false;;) {
    const Reading members = co_await read_key(list, request.deadline);
    Cause cause = members.cause;
    if (cause.status == TESSERA_OK && !members.contents.present) co_return;
    if (cause.status == TESSERA_OK) {
      std::vector<Bytes> names = split_keys(members.contents.value);
      names.resize(std::min(names.size(), kKeysAtOnce));
      std::ranges::sort(names);
      names.erase(std::ranges::unique(names).begin(), names.end());
      const std::unique_ptr<Submission> part = make_submission(host_, TESSERA_TRANSACTION, {});
      part->submitted = request.submitted;
      part->deadline = request.deadline;
      co_await take_off_list(*part, list, members, names, TESSERA_DELETE);
      cause = cause_of(*part);
      changed = changed || cause.status == TESSERA_OK || cause.status == TESSERA_UNKNOWN;
      if (cause.status == TESSERA_OK) {
        request.result.counter +=
            std::ranges::count(std::span(part->page->entries).subspan(1), TESSERA_OK, &tessera_entry::status);
      }
    }
    // The list shows what is left to do, so an unknown outcome needs no more than another look.
    if (cause.status <= TESSERA_CONFLICT ||
        (cause.status == TESSERA_UNKNOWN && host_.env().now() < request.deadline))
      continue;
    co_return request.end(changed ? Cause{TESSERA_UNKNOWN, "the group may be partly erased; erase it again"}
                                  : cause);
  }
}

// Takes keys that were deleted or have expired off the list. If it fails, a later one does the work.
Task<> Groups::prune(std::string list) {
  const Time deadline = host_.env().now() + kPruningLimit;
  const Reading first = co_await read_key(list, deadline);
  const std::vector<Bytes> all = split_keys(first.contents.value);
  for (size_t done = 0; done < all.size(); done += kKeysAtOnce) {
    const auto names = std::span(all).subspan(done, std::min(kKeysAtOnce, all.size() - done));
    std::vector<Reading> readings;
    co_await resolver_.read_all(names, {deadline}, readings);
    std::vector<Bytes> gone;
    for (size_t i = 0; i < names.size(); ++i) {
      if (readings[i].cause.status != TESSERA_OK) co_return;
      if (!readings[i].contents.present) gone.push_back(names[i]);
    }
    if (gone.empty()) continue;
    std::ranges::sort(gone);
    gone.erase(std::ranges::unique(gone).begin(), gone.end());
    for (Cause cause{TESSERA_CONFLICT}; cause.status == TESSERA_CONFLICT;) {
      const Reading members = co_await read_key(list, deadline);
      if (!members.contents.present) co_return;
      const std::unique_ptr<Submission> part = make_submission(host_, TESSERA_TRANSACTION, {});
      part->submitted = host_.env().now();
      part->deadline = deadline;
      co_await take_off_list(*part, list, members, gone, TESSERA_GET);
      // Only a change of the list is worth another try. A key that has come back is left for next time.
      const bool list_changed = part->page && part->page->entries.front().status == TESSERA_CONFLICT;
      cause = list_changed ? cause_of(*part) : Cause{};
    }
  }
}

}  // namespace tessera
