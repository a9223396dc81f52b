#include "migrate/tessera_side.h"

#include <thread>

#include "backup/crew.h"
#include "backup/survey.h"
#include "collection/collection.h"
#include "migrate/tessera_feed.h"

namespace tessera::migrate {
namespace {

// Repeats the requests that fail for a passing reason. They are on different keys, and harmless to repeat.
std::vector<Answer> call_until_definite(Client& client, const std::vector<Request>& requests) {
  const backup::Clock::time_point give_up_at = backup::Clock::now() + backup::kPatience;
  std::vector<Answer> answers = client.call_all(requests);
  for (;; std::this_thread::sleep_for(backup::kRetryAfter)) {
    std::vector<Request> again;
    std::vector<Answer*> places;
    for (size_t i = 0; i < answers.size(); ++i) {
      const tessera_status status = answers[i].status;
      if (status == TESSERA_OK || status == TESSERA_ABSENT) continue;
      const bool passing =
          status == TESSERA_BUSY || status == TESSERA_UNAVAILABLE || status == TESSERA_UNKNOWN;
      if (!passing || backup::Clock::now() > give_up_at) throw Failure(status, answers[i].message);
      again.push_back(requests[i]);
      places.push_back(&answers[i]);
    }
    if (again.empty()) return answers;
    backup::check_interruption();
    auto place = places.begin();
    for (Answer& answer : client.call_all(again)) **place++ = std::move(answer);
  }
}

class TesseraScan final : public Scan {
 public:
  explicit TesseraScan(Client& client) : client_(client) {}

  std::optional<Keys> next() override {
    if (!cursor_) return std::nullopt;
    Answer page = std::move(call_until_definite(client_, {Request::scan({}, *cursor_).count(4096)}).front());
    cursor_ = page.cursor == 0 ? std::nullopt : std::optional(page.cursor);
    Keys keys;
    for (Entry& entry : page.entries) keys.push_back(std::move(entry.key));
    return keys;
  }

 private:
  Client& client_;
  std::optional<uint64_t> cursor_ = 0;
};

// Applications may write any bytes under any type. Collections come back with their names in order.
Value value_of(Answer answer) {
  if (!answer.found()) return {};
  Value value{true, answer.type, answer.expires_at_ms, std::move(answer.value)};
  if (value.type == TESSERA_STRING) return value;
  const auto kind = value.type == TESSERA_HASH ? Collection::Kind::kHash : Collection::Kind::kSet;
  const std::optional<Collection> collection = Collection::decode(kind, value.bytes);
  if (value.type > TESSERA_SET || !collection || collection->size() == 0)
    return {.obstacle = "its value is no string, hash or set"};
  value.bytes = collection->encode();
  return value;
}

}  // namespace

TesseraSide::TesseraSide(ClientSettings settings)
    : settings_(std::move(settings)), client_(ClientOptions{.value_cache_bytes = -1}) {
  if (!client_.is_open()) throw Failure(client_.open_status(), client_.last_error());
}

std::unique_ptr<Scan> TesseraSide::scan() { return std::make_unique<TesseraScan>(client_); }
std::unique_ptr<Feed> TesseraSide::follow() { return std::make_unique<TesseraFeed>(settings_); }

std::vector<Value> TesseraSide::read(std::span<const std::string> keys) {
  const auto fits = [](const std::string& key) { return key.size() <= TESSERA_MAX_KEY_BYTES; };
  std::vector<Request> gets;
  for (const std::string& key : keys) {
    if (fits(key)) gets.push_back(Request::get(key));
  }
  std::vector<Answer> answers = call_until_definite(client_, gets);
  std::vector<Value> values;
  auto answer = answers.begin();
  for (const std::string& key : keys) values.push_back(fits(key) ? value_of(std::move(*answer++)) : Value{});
  return values;
}

void TesseraSide::write(std::span<const std::string> keys, std::span<const Value> values) {
  std::vector<Request> writes;
  for (size_t i = 0; i < keys.size(); ++i) {
    const Value& value = values[i];
    if (keys[i].size() > TESSERA_MAX_KEY_BYTES) continue;
    writes.push_back(value.present ? Request::put(keys[i], value.bytes).type(value.type)
                                   : Request::erase(keys[i]));
    if (value.expires_at_ms != 0) writes.back().expire_at(value.expires_at_ms);
  }
  call_until_definite(client_, writes);
}

Keys TesseraSide::lacking(std::span<const std::string> keys) {
  const std::vector<Value> values = read(keys);
  Keys absent;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!values[i].present) absent.push_back(keys[i]);
  }
  return absent;
}

void TesseraSide::expect_keys(uint64_t keys) {
  backup::Connection connection(settings_);
  backup::announce_keys(connection, keys);
}

}  // namespace tessera::migrate
