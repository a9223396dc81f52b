// Part of tessera.hpp: requests.
#ifndef TESSERA_REQUEST_HPP
#define TESSERA_REQUEST_HPP

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tessera/tessera.h"

inline bool operator==(tessera_version a, tessera_version b) {
  return a.slot == b.slot && a.number == b.number;
}
inline bool operator!=(tessera_version a, tessera_version b) { return !(a == b); }

// The inner namespace keeps these classes' symbols apart from those of the store's own, and of later
// versions.
namespace tessera {
inline namespace v3 {

constexpr std::string_view view_of(tessera_bytes bytes) { return {bytes.data, bytes.size}; }
constexpr tessera_bytes c_bytes(std::string_view bytes) { return {bytes.data(), bytes.size()}; }

// A length of time that is made from any other. One that does not fit, such as seconds::max(), becomes the
// longest or the shortest, where the standard conversion would wrap round.
template <class Unit>
struct Saturated : Unit {
  constexpr Saturated() : Unit(0) {}
  template <class Rep, class Period>
  constexpr Saturated(std::chrono::duration<Rep, Period> time)  // NOLINT(google-explicit-constructor)
      : Unit(fit(time)) {}

 private:
  template <class Given>
  static constexpr Unit fit(Given time) {
    const std::chrono::duration<long double, typename Unit::period> wide = time;
    if (wide <= Unit::min()) return Unit::min();
    return wide < Unit::max() ? std::chrono::ceil<Unit>(wide) : Unit::max();
  }
};
using Milliseconds = Saturated<std::chrono::milliseconds>;
using Microseconds = Saturated<std::chrono::microseconds>;

// Greater tags are refused: the blocking calls use them.
constexpr std::uint64_t kMaxTag = 0xffff'fffe'ffff'ffff;

// Builds a tessera_request. It points at the bytes that it is given, until it is submitted.
//
//   client.submit(Request::put("match:7", state).if_version(seen).tag(7));
class Request {
 public:
  static Request get(std::string_view key) { return {TESSERA_GET, key}; }
  static Request erase(std::string_view key) { return {TESSERA_DELETE, key}; }
  static Request put(std::string_view key, std::string_view value) {
    return Request(TESSERA_PUT, key).set(&tessera_request::value, c_bytes(value));
  }
  static Request increment(std::string_view key, std::int64_t delta = 1) {
    return Request(TESSERA_INCREMENT, key).set(&tessera_request::delta, delta);
  }
  // Follow it with expire_after, expire_at or never_expire.
  static Request change_expiry(std::string_view key) { return {TESSERA_EXPIRE, key}; }
  static Request update(std::string_view key, tessera_update_fn function, void* context) {
    return Request(TESSERA_UPDATE, key)
        .set(&tessera_request::update, function)
        .set(&tessera_request::update_context, context);
  }
  static Request mark(std::string_view key, Milliseconds life) {
    return Request(TESSERA_MARK, key).expire_after(life);
  }
  static Request sync(std::string_view key, std::uint64_t loss_mark = 0) {
    return Request(TESSERA_SYNC, key).set(&tessera_request::cursor, loss_mark);
  }
  static Request scan(std::string_view prefix, std::uint64_t cursor = 0) {
    return Request(TESSERA_SCAN, prefix).set(&tessera_request::cursor, cursor);
  }
  static Request erase_prefix(std::string_view prefix, std::uint64_t cursor = 0) {
    return Request(TESSERA_DELETE_PREFIX, prefix).set(&tessera_request::cursor, cursor);
  }

  // The steps are carried out all at one instant, or not at all.
  static Request transaction(const std::vector<Request>& steps) {
    static_assert(sizeof(Request) == sizeof(tessera_request));
    return Request(TESSERA_TRANSACTION, {})
        .set(&tessera_request::steps, steps.empty() ? nullptr : &steps.front().raw_)
        .set(&tessera_request::step_count, steps.size());
  }
  // The steps are gets, which name the keys that the function is shown.
  static Request transaction(const std::vector<Request>& steps, tessera_transaction_fn function,
                             void* context) {
    return transaction(steps)
        .set(&tessera_request::transaction, function)
        .set(&tessera_request::update_context, context);
  }

  // The result's `counter` is the lease's token. `owner` must differ from that of every other process.
  static Request acquire_lease(std::string_view key, std::string_view owner, Milliseconds term) {
    return Request(TESSERA_LEASE, key).set(&tessera_request::value, c_bytes(owner)).expire_after(term);
  }
  static Request renew_lease(std::string_view key, std::int64_t token, Milliseconds term) {
    return release_lease(key, token).expire_after(term);
  }
  static Request release_lease(std::string_view key, std::int64_t token) {
    return Request(TESSERA_LEASE, key).set(&tessera_request::delta, token);
  }

  static Request add_to_counter(std::string_view name, std::int64_t delta = 1) {
    return Request(TESSERA_COUNTER_ADD, name).set(&tessera_request::delta, delta);
  }
  static Request get_counter(std::string_view name) { return {TESSERA_COUNTER_GET, name}; }
  static Request erase_counter(std::string_view name) { return {TESSERA_COUNTER_DELETE, name}; }

  // With no version it gives the key as it is. Pass each result's version to the next watch.
  static Request watch(std::string_view key, tessera_version seen = {}) {
    return Request(TESSERA_WATCH, key).set(&tessera_request::version, seen);
  }
  static Request publish(std::string_view channel, std::string_view message) {
    return Request(TESSERA_PUBLISH, channel).set(&tessera_request::value, c_bytes(message));
  }
  static Request subscribe(std::string_view channel) { return {TESSERA_SUBSCRIBE, channel}; }
  static Request unsubscribe(std::string_view channel) { return {TESSERA_UNSUBSCRIBE, channel}; }
  // The position is the value from the subscribe, or from the last listen.
  static Request listen(std::string_view channel, std::string_view position) {
    return Request(TESSERA_LISTEN, channel).set(&tessera_request::value, c_bytes(position));
  }
  static Request subscribers(std::string_view channel) { return {TESSERA_SUBSCRIBERS, channel}; }

  // See CollectionCommand, which makes these.
  static Request on_collection(tessera_op op, std::string_view key, std::string_view words) {
    return Request(op, key).set(&tessera_request::value, c_bytes(words));
  }

  Request& tag(std::uint64_t tag) { return set(&tessera_request::tag, tag); }
  Request& request_id(std::string_view id) { return set(&tessera_request::request_id, c_bytes(id)); }
  Request& timeout(Milliseconds limit) {
    return set(&tessera_request::timeout_ms, std::clamp<std::int64_t>(limit.count(), 1, UINT32_MAX));
  }

  Request& if_absent() { return set(&tessera_request::condition, TESSERA_IF_ABSENT); }
  Request& if_present() { return set(&tessera_request::condition, TESSERA_IF_PRESENT); }
  Request& if_version(tessera_version version) {
    return set(&tessera_request::condition, TESSERA_IF_VERSION).set(&tessera_request::version, version);
  }
  Request& if_changed(tessera_version version) {
    return set(&tessera_request::if_changed, true).set(&tessera_request::version, version);
  }

  Request& keep_expiry() { return set(&tessera_request::expiry, TESSERA_EXPIRY_KEEP); }
  Request& never_expire() { return set(&tessera_request::expiry, TESSERA_EXPIRY_NEVER); }
  Request& expire_after(Milliseconds life) {
    return set(&tessera_request::expiry, TESSERA_EXPIRY_AFTER).set(&tessera_request::expiry_ms, life.count());
  }
  // 0 is never, as in an answer.
  Request& expire_at(std::int64_t unix_ms) {
    return set(&tessera_request::expiry, TESSERA_EXPIRY_AT).set(&tessera_request::expiry_ms, unix_ms);
  }

  Request& count(std::uint32_t keys) { return set(&tessera_request::count, keys); }
  Request& with_values(bool wanted = true) { return set(&tessera_request::with_values, wanted); }

  // How often a watch or a listen looks.
  Request& every(Milliseconds interval) {
    return set(&tessera_request::delta, std::clamp<std::int64_t>(interval.count(), 1, UINT32_MAX));
  }
  // See tessera_channel_flags.
  Request& pattern() { return count(raw_.count | TESSERA_PATTERN); }
  Request& sharded() { return count(raw_.count | TESSERA_SHARDED); }
  Request& at_once() { return count(raw_.count | TESSERA_AT_ONCE); }
  Request& matching() { return count(raw_.count | TESSERA_MATCHING); }

  operator const tessera_request&() const { return raw_; }  // NOLINT(google-explicit-constructor)

 private:
  Request(tessera_op op, std::string_view key) {
    raw_.size = sizeof raw_;
    raw_.op = op;
    raw_.key = c_bytes(key);
  }

  template <class Field, class Value>
  Request& set(Field tessera_request::* field, Value value) {
    raw_.*field = static_cast<Field>(value);
    return *this;
  }

  tessera_request raw_{};
};

namespace internal {

// A get of each key in a range. It copies the keys, because a range may make them one at a time.
class Gets {
 public:
  template <class Keys>
  explicit Gets(const Keys& keys) {
    std::vector<std::size_t> sizes;
    for (const auto& key : keys) {
      sizes.push_back(std::string_view(key).size());
      bytes_ += std::string_view(key);
    }
    requests_.reserve(sizes.size());
    std::string_view rest = bytes_;
    for (const std::size_t size : sizes) {
      requests_.push_back(Request::get(rest.substr(0, size)));
      rest.remove_prefix(size);
    }
  }
  Gets(const Gets&) = delete;
  Gets& operator=(const Gets&) = delete;

  const std::vector<Request>& requests() const { return requests_; }

 private:
  std::string bytes_;
  std::vector<Request> requests_;
};

}  // namespace internal

}  // namespace v3
}  // namespace tessera

#endif
