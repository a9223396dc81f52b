// Stands in for libtessera inside this test program, and takes every liberty that tessera.h allows: it
// reorders requests, runs functions on stale values first and is often busy. A key's prefix selects a
// failure:
//   down:   every request times out      doubt:  writes are applied and end as unknown
//   full:   writes find no room          slow:   requests take 100 ms
//   lost:   every request ends as lost, at its timeout
//   cut:    every request ends as unavailable at once
//   held:   requests wait until the key "release" exists
//   stuck:  only writes do
//   freeze: the first thread to delete one stores "frozen", and stands still for as long
//   last:   requests wait until the key "release-last" exists
//   tied:   one of two clocks is ten minutes ahead
//   apart:  no transaction can hold it
//   late:   a put ends as unknown, and is applied just before the key's next write
//   fickle: a get that checks a version times out
//
// A brief transaction that would wait gives up, unless it is stalled, which stands for a slow commit.
// unruly_store.h selects others.
#include "gateway/unruly_store.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <set>

#include "base/random.h"
#include "collection/page.h"
#include "format/own_request.h"
#include "gateway/in_process.h"
#include "net/descriptor.h"
#include "tessera/tessera.hpp"
#include "verbs/env.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using tessera::c_bytes;
using tessera::view_of;

constexpr size_t kMaxInFlight = 100;
constexpr int64_t kTieMs = 600'000;

// This machine's clock is two hours ahead of the cluster's.
int64_t now_ms() { return (std::chrono::system_clock::now() - 2h).time_since_epoch() / 1ms; }

struct Stored {
  std::string value;
  int64_t expires_at_ms = 0;
  uint64_t version = 0;
  uint32_t type = TESSERA_STRING;

  bool operator==(const Stored&) const = default;
};

struct Pending {
  tessera_request request;
  std::string key;
  std::string value;
  std::string id;
  std::list<std::string> scanned;
  std::vector<tessera_entry> entries;
  std::vector<Pending> steps;
  std::vector<tessera_result> step_results;
  bool is_stalled = false;
  bool has_given_up = false;
  uint64_t loss_mark = 0;
  const tessera_client* client = nullptr;

  std::vector<std::string> all_keys() const {
    if (steps.empty()) return {key};
    std::vector<std::string> keys;
    keys.reserve(steps.size());
    for (const Pending& step : steps) keys.push_back(step.key);
    return keys;
  }

  bool touches(const char* prefix) const {
    return key.starts_with(prefix) ||
           std::ranges::any_of(steps, [&](const Pending& step) { return step.touches(prefix); });
  }
  bool is_brief() const { return !steps.empty() && request.delta > 0; }
  bool times_out() const {
    return has_given_up || touches("down:") || touches("cut:") || touches("lost:") ||
           (touches("fickle:") && request.version.number != 0);
  }
};

Pending copy_of(const tessera_request& request) {
  Pending pending{request, std::string(view_of(request.key)), std::string(view_of(request.value)),
                  std::string(view_of(request.request_id))};
  for (const tessera_request& step : std::span(request.steps, request.step_count))
    pending.steps.push_back(copy_of(step));
  return pending;
}

bool writes(const Pending& pending) {
  if (!pending.steps.empty()) return pending.request.transaction != nullptr || writes(pending.steps[0]);
  const uint32_t op = pending.request.op;
  return op != TESSERA_GET && op != TESSERA_SCAN && op != TESSERA_SYNC && op < TESSERA_WATCH;
}

struct Data {
  std::mutex mutex;
  std::map<std::string, Stored> keys;
  std::map<std::string, uint64_t> marks;  // The versions of absent keys. They never expire here.
  std::set<std::pair<std::string, std::string>> spent_ids;  // With their keys.
  std::set<std::pair<std::string, std::string>> declined_ids;
  std::map<std::string, std::optional<Stored>> late_changes;
  std::map<std::string, const tessera_client*> late_writers;
  bool doubts_writes = false;
  std::optional<std::string> stalling;
  std::set<std::string> stalled_keys;
  size_t overtakings = 0;
  uint64_t loss_mark = 1;
  uint64_t versions = 0;
  bool has_frozen = false;
  std::atomic<bool> released = false;

  bool is_released() const { return released || keys.contains("release"); }

  void write(const std::string& key, std::string value, int64_t expires_at_ms,
             uint32_t type = TESSERA_STRING) {
    marks.erase(key);
    keys[key] = {std::move(value), expires_at_ms, ++versions, type};
  }

  std::optional<Stored> stored(const std::string& key) const {
    const auto found = keys.find(key);
    return found == keys.end() ? std::nullopt : std::optional(found->second);
  }

  // Returns what the key had.
  std::optional<Stored> exchange(const std::string& key, std::optional<Stored> next) {
    std::optional<Stored> before = stored(key);
    keys.erase(key);
    if (next) write(key, std::move(next->value), next->expires_at_ms, next->type);
    return before;
  }

  void note_submitted(Pending& pending) {
    const std::scoped_lock lock(mutex);
    pending.loss_mark = loss_mark;
    pending.is_stalled = writes(pending) && stalling && std::ranges::count(pending.all_keys(), *stalling) > 0;
    for (const std::string& key : pending.all_keys()) {
      if (pending.is_stalled) stalled_keys.insert(key);
      if (pending.value == "later") overtakings += stalled_keys.count(key);
    }
  }

  tessera_result sync(const Pending& pending) const {
    tessera_result result{.tag = pending.request.tag, .counter = 1, .message = "as scripted"};
    const uint64_t mark = pending.request.cursor == UINT64_MAX ? 1 : pending.request.cursor;
    if (tessera::is_own(pending.request) && !pending.touches("item:")) {
      result.status = TESSERA_INVALID;
    } else if (mark < loss_mark) {
      result.status = TESSERA_UNKNOWN;
      result.cursor = loss_mark;
    }
    return result;
  }

  // Nobody ever hears anything.
  static tessera_result notice(const Pending& pending) {
    const tessera_status failure = pending.touches("doubt:") ? TESSERA_UNKNOWN : TESSERA_UNAVAILABLE;
    return {.tag = pending.request.tag,
            .status = pending.times_out() || pending.touches("doubt:") ? failure : TESSERA_OK,
            .repeated = 1,
            .value = c_bytes("position"),
            .message = "as scripted"};
  }

  bool holds(Pending& pending) {
    const std::scoped_lock lock(mutex);
    if (pending.is_stalled && !stalled_keys.empty()) return true;
    const bool waits =
        (pending.touches("last:") && !keys.contains("release-last")) ||
        ((pending.touches("held:") || (pending.touches("stuck:") && writes(pending))) && !is_released());
    pending.has_given_up |= waits && pending.is_brief();
    return waits && !pending.is_brief();
  }

  void freeze() {
    std::unique_lock lock(mutex);
    if (std::exchange(has_frozen, true)) return;
    write("frozen", "", 0);
    while (!is_released()) std::condition_variable().wait_for(lock, 1ms);
  }

  tessera_version mark(const std::string& key) {
    if (const auto found = keys.find(key); found != keys.end()) return {1, found->second.version};
    return {1, marks.try_emplace(key, ++versions).first->second};
  }

  void scan(Pending& pending) {
    for (const auto& [key, stored] : keys) {
      if (!key.starts_with(pending.key)) continue;
      pending.entries.push_back({.key = c_bytes(pending.scanned.emplace_back(key))});
      pending.value += static_cast<char>(stored.type);
    }
  }

  // Of an update or of a transaction.
  uint32_t run_function(const Pending& pending) {
    const tessera_request& request = pending.request;
    const std::vector<std::string> names = pending.all_keys();
    std::vector<tessera_item> items(
        names.size(), {.present = 1, .value = c_bytes("-7"), .expires_at_ms = INT64_MAX, .version = {9, 9}});
    const auto call = [&] {
      const int64_t latest_ms = now_ms();
      std::vector<tessera_item*> pointers;
      for (tessera_item& item : items) {
        item.latest_ms = latest_ms;
        item.earliest_ms = latest_ms - (pending.touches("tied:") ? kTieMs : 0);
        pointers.push_back(&item);
      }
      if (request.transaction != nullptr)
        return request.transaction(request.update_context, pointers.data(), pointers.size());
      const tessera_action action = request.update(request.update_context, pointers[0]);
      items[0].action = action;
      return action;
    };
    call();
    const std::pair id(names[0], pending.id);
    if (spent_ids.contains(id)) return TESSERA_OK;
    for (size_t i = 0; i < names.size(); ++i) {
      items[i] = {.version = marks.contains(names[i]) ? mark(names[i]) : tessera_version{}};
      const auto found = keys.find(names[i]);
      if (found == keys.end()) continue;
      items[i] = {1, c_bytes(found->second.value), found->second.expires_at_ms, {1, found->second.version}};
      items[i].reserved_type = found->second.type;
    }
    const tessera_action action = call();
    if (action == TESSERA_DECLINE && !pending.id.empty()) declined_ids.insert(id);
    const bool keeps = action == TESSERA_KEEP && (items[0].reserved_type & tessera::kSpendsItsId) == 0;
    if (keeps || action == TESSERA_DECLINE || declined_ids.contains(id)) return TESSERA_CONFLICT;
    items[0].reserved_type &= ~tessera::kAwaitsItsFate;
    if (pending.touches("full:")) return TESSERA_FULL;
    std::vector<std::string> values;  // One key's new value may point at another's old one.
    values.reserve(items.size());
    for (const tessera_item& item : items) values.emplace_back(view_of(item.value));
    for (size_t i = 0; i < names.size(); ++i) {
      if (items[i].action == TESSERA_REMOVE) keys.erase(names[i]);
      if (items[i].action == TESSERA_WRITE)
        write(names[i], std::move(values[i]), items[i].expires_at_ms, items[i].reserved_type);
    }
    return TESSERA_OK;
  }

  // The results of the steps take the place of its entries.
  tessera_result transact(Pending& pending) {
    tessera_result result{.tag = pending.request.tag, .message = "as scripted"};
    if (pending.touches("apart:")) {
      result.status = TESSERA_INVALID;
    } else if (pending.times_out()) {
      result.status = pending.touches("lost:") ? TESSERA_LOST : TESSERA_UNAVAILABLE;
    } else if (pending.request.transaction != nullptr) {
      const std::pair id(pending.steps[0].key, pending.id);
      result.repeated = spent_ids.count(id);
      result.status = run_function(pending);
      if (result.status == TESSERA_OK && !pending.id.empty()) spent_ids.insert(id);
    } else if (pending.touches("full:") && writes(pending)) {
      result.status = TESSERA_FULL;
    } else {
      for (Pending& step : pending.steps) pending.step_results.push_back(run_on_key(step));
      result.entries = reinterpret_cast<const tessera_entry*>(pending.step_results.data());
    }
    if (pending.touches("doubt:") && writes(pending) && result.status == TESSERA_OK)
      result.status = TESSERA_UNKNOWN;
    return result;
  }

  tessera_result run(Pending& pending) {
    const std::scoped_lock lock(mutex);
    std::erase_if(keys, [latest_ms = now_ms()](const auto& each) {
      const int64_t earliest_ms = latest_ms - (each.first.starts_with("tied:") ? kTieMs : 0);
      return each.second.expires_at_ms != 0 && each.second.expires_at_ms <= earliest_ms;
    });
    if (pending.request.op == TESSERA_SYNC) return sync(pending);
    if (pending.request.op >= TESSERA_WATCH && pending.request.op <= TESSERA_SUBSCRIBERS)
      return notice(pending);
    if (!writes(pending)) return pending.steps.empty() ? run_on_key(pending) : transact(pending);
    const bool is_late = doubts_writes || (pending.request.op == TESSERA_PUT && pending.touches("late:"));
    // Another client's write that changes nothing leaves the doubt as it is.
    const bool only_settles =
        pending.request.op == TESSERA_UPDATE && pending.request.update_context == nullptr;
    std::map<std::string, std::optional<Stored>> before;
    for (const std::string& key : pending.all_keys()) {
      if (late_changes.contains(key) && (!only_settles || late_writers[key] == pending.client))
        exchange(key, late_changes.extract(key).mapped());
      if (is_late) before[key] = stored(key);
    }
    tessera_result result = pending.steps.empty() ? run_on_key(pending) : transact(pending);
    for (auto& [key, old] : before) {
      if (stored(key) == old) continue;
      late_changes[key] = exchange(key, std::move(old));
      late_writers[key] = pending.client;
      result.status = TESSERA_UNKNOWN;
    }
    if (pending.touches("item:") && result.status <= TESSERA_CONFLICT) result.cursor = pending.loss_mark;
    return result;
  }

  tessera_result run_on_key(Pending& pending) {
    tessera_result result{.tag = pending.request.tag, .message = "as scripted"};
    const bool if_changed = pending.request.if_changed != 0;
    result.repeated = spent_ids.contains({pending.key, pending.id}) ? 1 : 0;
    if (pending.times_out()) {
      result.status = pending.touches("lost:") ? TESSERA_LOST : TESSERA_UNAVAILABLE;
    } else if (pending.request.op == TESSERA_UPDATE) {
      result.status = run_function(pending);
    } else if (result.repeated != 0) {
      return result;
    } else if (pending.touches("full:") && writes(pending)) {
      result.status = TESSERA_FULL;
    } else if (pending.request.op == TESSERA_PUT) {
      const int64_t from_ms = pending.request.expiry == TESSERA_EXPIRY_AFTER ? now_ms() : 0;
      write(pending.key, pending.value, from_ms + pending.request.expiry_ms);
    } else if (pending.request.op == TESSERA_MARK) {
      result.version = mark(pending.key);
    } else if (pending.request.op == TESSERA_SCAN) {
      scan(pending);
      // While the key "growing" exists, a scan has a second page, which starts again.
      result.repeated = pending.request.cursor != 0 ? 1 : 0;
      result.cursor = pending.request.cursor == 0 && keys.contains("growing") ? 1 : 0;
      result.entries = pending.entries.data();
      result.entry_count = pending.entries.size();
      result.value = c_bytes(pending.value);
    } else if (const auto found = keys.find(pending.key); found == keys.end()) {
      result.status = TESSERA_ABSENT;
      if (if_changed && versions % 2 == 0 && !marks.contains(pending.key)) result.version = {0, versions + 1};
    } else if (pending.request.op == TESSERA_DELETE) {
      keys.erase(found);
    } else if (if_changed && pending.request.version.number == found->second.version &&
               pending.request.version.slot == 1) {
      result.repeated = 1;
      result.version = pending.request.version;
    } else {
      result.value = c_bytes(pending.value = found->second.value);
      result.expires_at_ms = found->second.expires_at_ms;
      result.version = {1, found->second.version};
      result.counter = found->second.type;
      if (result.counter != TESSERA_STRING) result.status = TESSERA_INVALID;
    }
    if (!pending.id.empty() && result.status == TESSERA_OK) spent_ids.emplace(pending.key, pending.id);
    if (pending.touches("doubt:") && writes(pending) && result.status == TESSERA_OK)
      result.status = TESSERA_UNKNOWN;
    return result;
  }
};

// Lasts as long as any client does, so each test starts empty.
std::shared_ptr<Data> shared_data() {
  static std::weak_ptr<Data> latest;
  std::shared_ptr<Data> data = latest.lock();
  if (!data) latest = data = std::make_shared<Data>();
  return data;
}

}  // namespace

void tessera::gateway::release_the_store() { shared_data()->released = true; }

namespace tessera::gateway::store {
namespace {

auto locked(auto use) {
  const std::shared_ptr<Data> data = shared_data();
  const std::scoped_lock lock(data->mutex);
  return use(*data);
}

}  // namespace

void stall_writes_of(std::optional<std::string> key) {
  locked([&](Data& data) { data.stalling = std::move(key); });
}
void release_writes() {
  locked([](Data& data) { data.stalled_keys.clear(); });
}
size_t stalled_writes() {
  return locked([](const Data& data) { return data.stalled_keys.size(); });
}
size_t overtakings() {
  return locked([](const Data& data) { return data.overtakings; });
}
void doubt_writes(bool on) {
  locked([on](Data& data) { data.doubts_writes = on; });
}
void accept_loss() {
  locked([](Data& data) { ++data.loss_mark; });
}

}  // namespace tessera::gateway::store

struct tessera_client {
  std::shared_ptr<Data> data = shared_data();
  tessera::net::Descriptor never_readable{::eventfd(0, EFD_CLOEXEC)};
  tessera::Random random{1};
  std::multimap<Clock::time_point, Pending> pending;
  std::list<Pending> returned;
};

tessera_status tessera_open(const tessera_options* /*options*/, tessera_client** client, char* /*error*/,
                            size_t /*error_size*/) {
  *client = new tessera_client;
  return TESSERA_OK;
}

void tessera_close(tessera_client* client) { delete client; }

tessera_status tessera_submit(tessera_client* client, const tessera_request* request) {
  if (client->pending.size() == kMaxInFlight) return TESSERA_BUSY;
  Pending pending = copy_of(*request);
  pending.client = client;
  client->data->note_submitted(pending);
  if (request->op == TESSERA_DELETE && pending.touches("freeze:")) client->data->freeze();
  pending.has_given_up = pending.is_brief() && pending.touches("slow:");
  Clock::time_point due = Clock::now() + client->random.below(300) * 1us;
  if (pending.times_out() && !pending.touches("cut:"))
    due += (pending.is_brief() ? request->delta : request->timeout_ms) * 1ms;
  const bool waits = request->op == TESSERA_WATCH ||
                     (request->op == TESSERA_LISTEN && (request->count & TESSERA_AT_ONCE) == 0);
  if (waits || (pending.touches("slow:") && !pending.has_given_up)) due += 100ms;
  for (const auto& [when, earlier] : client->pending) {
    if (pending.steps.empty() && earlier.key == pending.key && writes(earlier) && writes(pending))
      due = std::max(due, when);
  }
  client->pending.emplace(due, std::move(pending));
  return TESSERA_OK;
}

size_t tessera_poll(tessera_client* client, tessera_result* results, size_t capacity,
                    int64_t /*timeout_us*/) {
  client->returned.clear();
  size_t count = 0;
  while (count < capacity && tessera_poll_due_us(client) == 0) {
    auto next = client->pending.extract(client->pending.begin());
    if (client->data->holds(next.mapped())) {
      client->pending.emplace(Clock::now() + 1ms, std::move(next.mapped()));
      continue;
    }
    results[count++] = client->data->run(client->returned.emplace_back(std::move(next.mapped())));
  }
  return count;
}

tessera_result tessera_step_result(const tessera_result* result, size_t index) {
  return reinterpret_cast<const tessera_result*>(result->entries)[index];
}

int64_t tessera_poll_due_us(const tessera_client* client) {
  if (client->pending.empty()) return -1;
  return std::max<int64_t>(0, (client->pending.begin()->first - Clock::now()) / 1us);
}

// While the key "suspended" exists, a client's idea of the time is an hour old.
int64_t tessera_time_ms(tessera_client* client) {
  if (client == nullptr) return now_ms();
  const std::scoped_lock lock(client->data->mutex);
  return now_ms() - (client->data->keys.contains("suspended") ? 3'600'000 : 0);
}

tessera_status tessera_pin_results(tessera_client* /*client*/) { return TESSERA_OK; }
size_t tessera_flush(tessera_client* client, int64_t /*timeout_us*/) { return client->pending.size(); }
// Its heads stay whole.
void* tessera_reserved_page_cache(tessera_client* /*client*/) {
  thread_local tessera::collection::PageCache cache(0);
  return &cache;
}
int tessera_reserved_archives(tessera_client* /*client*/, tessera_bytes key) {
  return std::string_view(key.data, key.size).starts_with("item:") ? 1 : 0;
}
int tessera_fd(const tessera_client* client) { return client->never_readable.get(); }
const char* tessera_last_error(const tessera_client* /*client*/) { return "busy"; }
void tessera_get_stats(const tessera_client* /*client*/, tessera_stats* /*stats*/) {}
