#include "backup/session.h"

#include "format/own_request.h"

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

}  // namespace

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

void Session::get_all(std::span<const std::string> keys,
                      const std::function<void(size_t, const tessera_result&)>& take) {
  std::vector<bool> is_taken(keys.size());
  insist([&] {
    Verdict verdict;
    for (size_t next = 0; next < keys.size() || store_.in_flight() > 0;) {
      for (; next < keys.size(); ++next) {
        if (is_taken[next]) continue;
        const tessera_status status =
            store_.submit(allow_hidden({.size = sizeof(tessera_request),
                                        .op = TESSERA_GET,
                                        .tag = next,
                                        .key = {keys[next].data(), keys[next].size()}}));
        if (status == TESSERA_BUSY) break;
        if (status != TESSERA_OK) throw Failure(status, store_.last_error());
      }
      for (const tessera_result& result : poll()) {
        is_taken[result.tag] = result.status <= TESSERA_ABSENT || is_head(result);
        if (is_taken[result.tag]) take(result.tag, result);
        if (!is_taken[result.tag]) verdict = {static_cast<tessera_status>(result.status), result.message};
      }
    }
    return verdict;
  });
}

}  // namespace tessera::backup
