#include "import/target.h"

#include <thread>

#include "backup/crew.h"

namespace tessera::importer {
namespace {

bool fits(const std::string& key) { return key.size() <= TESSERA_MAX_KEY_BYTES; }

// A keeper may still be making room.
bool may_pass(tessera_status status) {
  return status == TESSERA_BUSY || status == TESSERA_FULL || status == TESSERA_UNAVAILABLE ||
         status == TESSERA_UNKNOWN;
}

}  // namespace

Target::Target() : client_(ClientOptions{.value_cache_bytes = -1}) {
  if (!client_.is_open()) throw Failure(client_.open_status(), client_.last_error());
}

// The requests are on different keys, and harmless to repeat.
std::vector<Answer> Target::call_until_definite(const std::vector<Request>& requests) {
  const backup::Clock::time_point give_up_at = backup::Clock::now() + backup::kPatience;
  std::vector<Answer> answers = client_.call_all(requests);
  for (;;) {
    std::vector<Request> again;
    std::vector<Answer*> places;
    for (size_t i = 0; i < answers.size(); ++i) {
      const tessera_status status = answers[i].status;
      if (status == TESSERA_OK || status == TESSERA_ABSENT) continue;
      if (!may_pass(status) || backup::Clock::now() > give_up_at) throw Failure(status, answers[i].message);
      again.push_back(requests[i]);
      places.push_back(&answers[i]);
    }
    if (again.empty()) return answers;
    std::this_thread::sleep_for(backup::kRetryAfter);
    backup::check_interruption();
    auto place = places.begin();
    for (Answer& answer : client_.call_all(again)) **place++ = std::move(answer);
  }
}

Walk Target::scan() {
  return [this, cursor = std::optional<uint64_t>(0)]() mutable -> std::optional<Keys> {
    if (!cursor) return std::nullopt;
    Answer page = std::move(call_until_definite({Request::scan({}, *cursor).count(4096)}).front());
    cursor = page.cursor == 0 ? std::nullopt : std::optional(page.cursor);
    Keys keys;
    for (ScanEntry& entry : page.entries) keys.push_back(std::move(entry.key));
    return keys;
  };
}

bool Target::is_empty() {
  const Walk next = scan();
  std::optional<Keys> page = next();
  while (page && page->empty()) page = next();
  return !page;
}

std::vector<Value> Target::read(std::span<const std::string> keys) {
  std::vector<Request> gets;
  for (const std::string& key : keys) {
    if (fits(key)) gets.push_back(Request::get(key));
  }
  std::vector<Answer> answers = call_until_definite(gets);
  std::vector<Value> values(keys.size());
  for (size_t i = 0, next = 0; i < keys.size(); ++i) {
    if (!fits(keys[i])) continue;
    if (Answer& answer = answers[next++]; answer.found())
      values[i] = {true, answer.expires_at_ms, std::move(answer.value)};
  }
  return values;
}

void Target::write(std::span<const std::string> keys, std::span<const Value> values) {
  std::vector<Request> writes;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!fits(keys[i])) continue;
    writes.push_back(values[i].present ? Request::put(keys[i], values[i].bytes) : Request::erase(keys[i]));
    if (values[i].expires_at_ms != 0) writes.back().expire_at(values[i].expires_at_ms);
  }
  call_until_definite(writes);
}

}  // namespace tessera::importer
