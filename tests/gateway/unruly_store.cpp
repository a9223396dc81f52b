// Stands in for libtessera inside this test program, and takes every liberty that tessera.h allows: it
// reorders requests, runs functions on stale values first and is often busy. A key's prefix selects a
// failure:
//   down:   every request times out      doubt:  writes are applied and end as unknown
//   full:   writes find no room          slow:   requests take 100 ms
#include <sys/eventfd.h>

#include <algorithm>
#include <list>
#include <map>
#include <mutex>

#include "base/random.h"
#include "net/descriptor.h"
#include "tessera/tessera.hpp"
#include "verbs/env.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using tessera::c_bytes;
using tessera::view_of;

constexpr size_t kMaxInFlight = 100;

struct Stored {
  std::string value;
  int64_t expires_at_ms = 0;
  uint64_t version = 0;
  uint32_t type = TESSERA_STRING;
};

struct Pending {
  tessera_request request;
  std::string key;
  std::string value;
  std::vector<std::string> keys;  // Those of a transaction, or else `key`.
  std::vector<std::pair<std::string, int64_t>>
      puts;  // The values and expiries of a transaction with no function.
  bool stale_first = false;
  std::list<std::string> scanned;
  std::vector<tessera_entry> entries;

  bool touches(const char* prefix) const {
    return std::ranges::any_of(keys, [&](const std::string& each) { return each.starts_with(prefix); });
  }
};

bool writes(const Pending& pending) {
  return pending.request.op != TESSERA_GET && pending.request.op != TESSERA_SCAN;
}

struct Data {
  std::mutex mutex;
  std::map<std::string, Stored> keys;
  std::map<std::string, uint64_t> marks;  // The versions of absent keys. They never expire here.
  uint64_t versions = 0;

  void write(const std::string& key, std::string value, int64_t expires_at_ms, uint32_t type) {
    marks.erase(key);
    keys[key] = {std::move(value), expires_at_ms, ++versions, type};
  }

  tessera_version mark(const std::string& key) {
    if (const auto found = keys.find(key); found != keys.end()) return {1, found->second.version};
    return {1, marks.try_emplace(key, ++versions).first->second};
  }

  void scan(Pending& pending) {
    for (const auto& [key, stored] : keys) {
      if (key.starts_with(pending.key))
        pending.entries.push_back({.key = c_bytes(pending.scanned.emplace_back(key)), .type = stored.type});
    }
  }

  static bool decide(const Pending& pending, std::vector<tessera_item>& items) {
    const tessera_request& request = pending.request;
    for (size_t i = 0; i < pending.puts.size(); ++i) {
      items[i] = {.value = c_bytes(pending.puts[i].first),
                  .expires_at_ms = pending.puts[i].second,
                  .action = TESSERA_WRITE};
    }
    if (!pending.puts.empty()) return true;
    if (request.op == TESSERA_UPDATE) {
      const tessera_action action = request.update(request.update_context, items.data());
      items[0].action = action;
      return action != TESSERA_KEEP;
    }
    std::vector<tessera_item*> pointers;
    pointers.reserve(items.size());
    for (tessera_item& item : items) pointers.push_back(&item);
    return request.transaction(request.update_context, pointers.data(), pointers.size()) == TESSERA_WRITE;
  }

  uint32_t update(const Pending& pending) {
    const tessera_item stale{
        .present = 1, .value = c_bytes("-7"), .expires_at_ms = INT64_MAX, .version = {9, 9}};
    std::vector<tessera_item> items(pending.keys.size(), stale);
    if (pending.stale_first) decide(pending, items);
    if (pending.stale_first && pending.request.one_try != 0) return TESSERA_CONFLICT;
    for (size_t i = 0; i < items.size(); ++i) {
      const std::string& key = pending.keys[i];
      items[i] = {.version = marks.contains(key) ? mark(key) : tessera_version{}};
      if (const auto found = keys.find(key); found != keys.end()) {
        const Stored& stored = found->second;
        items[i] = {1, c_bytes(stored.value), stored.expires_at_ms, {1, stored.version}, stored.type};
      }
    }
    if (!decide(pending, items)) return TESSERA_CONFLICT;
    if (pending.touches("full:")) return TESSERA_FULL;
    for (size_t i = 0; i < items.size(); ++i) {
      const tessera_item& item = items[i];
      if (item.action == TESSERA_REMOVE) keys.erase(pending.keys[i]);
      if (item.action == TESSERA_WRITE)
        write(pending.keys[i], std::string(view_of(item.value)), item.expires_at_ms, item.type);
    }
    return TESSERA_OK;
  }

  tessera_result run(Pending& pending) {
    const std::scoped_lock lock(mutex);
    std::erase_if(keys, [now_ms = tessera_time_ms(nullptr)](const auto& each) {
      return each.second.expires_at_ms != 0 && each.second.expires_at_ms <= now_ms;
    });
    tessera_result result{.tag = pending.request.tag, .message = "as scripted"};
    const bool if_changed = pending.request.if_changed != 0;
    if (pending.touches("down:")) {
      result.status = TESSERA_UNAVAILABLE;
    } else if (pending.request.op == TESSERA_UPDATE || pending.request.op == TESSERA_TRANSACTION) {
      result.status = update(pending);
    } else if (pending.touches("full:") && writes(pending)) {
      result.status = TESSERA_FULL;
    } else if (pending.request.op == TESSERA_PUT) {
      write(pending.key, pending.value, pending.request.expiry_ms, pending.request.type);
    } else if (pending.request.op == TESSERA_MARK) {
      result.version = mark(pending.key);
    } else if (pending.request.op == TESSERA_SCAN) {
      scan(pending);
      result.entries = pending.entries.data();
      result.entry_count = pending.entries.size();
    } else if (const auto found = keys.find(pending.key); found == keys.end()) {
      result.status = TESSERA_ABSENT;
      if (if_changed && versions % 2 == 0) result.version = {0, versions + 1};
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
      result.type = found->second.type;
    }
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
  Pending pending{*request, std::string(view_of(request->key)), std::string(view_of(request->value))};
  if (request->op != TESSERA_TRANSACTION) pending.keys.push_back(pending.key);
  for (const tessera_request& step : std::span(request->steps, request->step_count)) {
    pending.keys.emplace_back(view_of(step.key));
    if (step.op != (request->transaction != nullptr ? TESSERA_GET : TESSERA_PUT)) return TESSERA_INVALID;
    if (step.op == TESSERA_PUT) pending.puts.emplace_back(view_of(step.value), step.expiry_ms);
  }
  if (pending.keys.size() > TESSERA_MAX_TRANSACTION_KEYS) return TESSERA_INVALID;
  pending.stale_first = request->op == TESSERA_UPDATE || client->random.below(4) == 0;
  Clock::time_point due = Clock::now() + client->random.below(300) * 1us;
  if (pending.touches("down:")) due += request->timeout_ms * 1ms;
  if (pending.touches("slow:")) due += 100ms;
  for (const auto& [when, earlier] : client->pending) {
    if (request->op != TESSERA_TRANSACTION && earlier.key == pending.key && writes(earlier) &&
        writes(pending))
      due = std::max(due, when);
  }
  client->pending.emplace(due, std::move(pending));
  return TESSERA_OK;
}

size_t tessera_poll_with(tessera_client* client, tessera_result* results, size_t capacity,
                         const tessera_poll_options* /*options*/) {
  client->returned.clear();
  size_t count = 0;
  while (count < capacity && tessera_poll_due_us(client) == 0) {
    auto next = client->pending.extract(client->pending.begin());
    results[count++] = client->data->run(client->returned.emplace_back(std::move(next.mapped())));
  }
  return count;
}

int64_t tessera_poll_due_us(const tessera_client* client) {
  if (client->pending.empty()) return -1;
  return std::max<int64_t>(0, (client->pending.begin()->first - Clock::now()) / 1us);
}

// This machine's clock is two hours ahead of the cluster's.
int64_t tessera_time_ms(tessera_client* /*client*/) {
  return (std::chrono::system_clock::now() - 2h).time_since_epoch() / 1ms;
}

int tessera_fd(const tessera_client* client) { return client->never_readable.get(); }
const char* tessera_last_error(const tessera_client* /*client*/) { return "busy"; }
void tessera_get_stats(const tessera_client* /*client*/, tessera_stats* /*stats*/) {}
