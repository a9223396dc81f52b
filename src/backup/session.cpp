#include "backup/session.h"

#include "format/own_request.h"

#include <deque>
#include <numeric>
#include <thread>

#include "backup/failure.h"
#include "client/read/scan.h"

namespace tessera::backup {
namespace {

constexpr uint32_t kPageKeys = 4096;

ClientSettings for_bulk(ClientSettings settings) {
  settings.timeout = kRequestTimeout;
  settings.value_cache_bytes = 0;
  return settings;
}

Task<bool> sweep_all(Env& env, Store& store, std::map<std::string, SuspectLevels>& suspects) {
  TaskGroup sweeps(env);
  for (auto& [name, levels] : suspects) sweeps.spawn(store.sweep_pages(name, levels));
  co_await sweeps.join();
  co_return true;
}

}  // namespace

bool may_pass(uint32_t status) {
  return status == TESSERA_FULL || status == TESSERA_BUSY || status == TESSERA_UNAVAILABLE ||
         status == TESSERA_UNKNOWN;
}

void insist(const std::function<Verdict()>& step) {
  for (const Clock::time_point give_up_at = Clock::now() + kPatience;;) {
    const Verdict verdict = step();
    if (verdict.status == TESSERA_OK) return;
    if (verdict.status != TESSERA_UNAVAILABLE || Clock::now() > give_up_at)
      throw Failure(verdict.status, verdict.message);
    std::this_thread::sleep_for(kRetryAfter);
    check_interruption();
  }
}

Session::Session(ClientSettings settings) : store_(loop_, for_bulk(std::move(settings))) {
  insist([&] { return loop_.run(store_.open()); });
}

Session::~Session() {
  store_.leave();
  loop_.run_timers();
}

std::span<const tessera_result> Session::poll() {
  check_interruption();
  if (!store_.has_results()) loop_.turn(kRetryAfter);
  return std::span(results_).first(store_.take(results_));
}

const tessera_result& Session::read_page(uint64_t cursor, bool with_values, Bytes prefix) {
  const tessera_request scan{.size = sizeof scan,
                             .op = TESSERA_SCAN,
                             .key = {prefix.data(), prefix.size()},
                             .cursor = cursor,
                             .count = kPageKeys,
                             .with_values = kOwnMark | (with_values ? 1U : 0U)};
  const tessera_result& page = results_.front();
  insist([&] {
    if (const tessera_status refused = store_.submit(scan); refused != TESSERA_OK)
      throw Failure(refused, store_.last_error());
    while (poll().empty()) {
    }
    if (page.status == TESSERA_OK) return Verdict{};
    return Verdict{static_cast<tessera_status>(page.status),
                   "cannot read shard " + std::to_string(cursor_shard(cursor)) + ": " + page.message};
  });
  return page;
}

void Session::scan_shards(std::atomic<uint32_t>& next_shard, const Crew& crew,
                          const std::function<void(const tessera_result&)>& take) {
  // The count may pass the last shard that a cursor can name.
  const auto take_shard = [&]() -> std::optional<uint64_t> {
    const uint32_t shard = next_shard++;
    return shard < kMaxShards ? std::optional(std::bit_cast<uint64_t>(Cursor{.shard = shard})) : std::nullopt;
  };
  for (std::optional<uint64_t> cursor = take_shard(); cursor && !crew.stopping();) {
    const tessera_result& page = read_page(*cursor, true);
    const uint64_t next = page.cursor;
    take(page);
    if (next == 0) break;
    cursor = cursor_shard(next) == cursor_shard(*cursor) ? next : take_shard();
  }
}

void Session::ask_all(size_t count, const std::function<tessera_status(size_t)>& submit,
                      const std::function<bool(const tessera_result&)>& take, Pace pace) {
  std::deque<uint64_t> unsent(count);
  std::iota(unsent.begin(), unsent.end(), 0);
  Clock::time_point resume_at;
  for (Clock::time_point progress_at = Clock::now(); !unsent.empty() || store_.in_flight() > 0;) {
    for (; !unsent.empty() && store_.in_flight() < pace.in_flight && Clock::now() >= resume_at;
         unsent.pop_front()) {
      const tessera_status status = submit(unsent.front());
      if (status == TESSERA_BUSY) break;
      if (status == TESSERA_ABSENT) take({.tag = unsent.front(), .status = status});
      if (status > TESSERA_ABSENT) throw Failure(status, store_.last_error());
    }
    for (const tessera_result& result : poll()) {
      const Clock::duration patience = result.status == TESSERA_FULL ? pace.patience_when_full : kPatience;
      if (take(result)) {
        progress_at = Clock::now();
      } else if (may_pass(result.status) && Clock::now() - progress_at < patience) {
        unsent.push_back(result.tag);
        resume_at = Clock::now() + kRetryAfter;
      } else {
        throw Failure(result.status, result.message);
      }
    }
  }
}

tessera_status Session::submit_get(Bytes key, uint64_t tag) {
  return store_.submit(allow_hidden(
      {.size = sizeof(tessera_request), .op = TESSERA_GET, .tag = tag, .key = {key.data(), key.size()}}));
}

void Session::get_all(std::span<const std::string> keys,
                      const std::function<void(size_t, const tessera_result&)>& take) {
  const auto get = [&](size_t index) { return submit_get(keys[index], index); };
  ask_all(keys.size(), get, [&](const tessera_result& result) {
    const bool is_answer = result.status <= TESSERA_ABSENT || is_head(result);
    if (is_answer) take(result.tag, result);
    return is_answer;
  });
}

void Session::sweep_pages(std::map<std::string, SuspectLevels>& suspects) {
  loop_.run(sweep_all(loop_, store_, suspects));
}

}  // namespace tessera::backup
