// Checks what a caller submits, and copies it.
#pragma once

#include <memory>
#include <string>

#include "client/job.h"

namespace tessera {

inline Bytes bytes(tessera_bytes given) { return {given.data, given.size}; }

constexpr bool is_on_counter(uint32_t op) {
  return op >= TESSERA_COUNTER_ADD && op <= TESSERA_COUNTER_DELETE;
}
constexpr bool carries_value(uint32_t op) {
  return op == TESSERA_PUT || op == TESSERA_LEASE || op == TESSERA_PUBLISH || op == TESSERA_LISTEN ||
         is_on_collection(op);
}

constexpr Cause kTooMuchInFlight{TESSERA_BUSY,
                                 "too much is in flight; poll for results before submitting more"};

// A refusal that holds for only one shard. See tessera_submit.
inline std::string refusal_by(size_t shard, const char* reason) {
  return "shard " + std::to_string(shard) + ": " + reason;
}

// Writes may wait for the log, so they leave an eighth of each limit on what is in flight to gets.
inline bool reaches_limit(const tessera_request& given, uint64_t used, uint64_t most) {
  return used >= most - (is_write(given.op) ? most / 8 : 0);
}

// Most requests are such gets, which are valid.
inline bool is_plain_get(const tessera_request& given) {
  return given.op == TESSERA_GET && given.size >= sizeof given && given.condition == TESSERA_ALWAYS &&
         given.expiry == TESSERA_EXPIRY_DEFAULT && given.request_id.size == 0 &&
         given.key.size <= kMaxKeyBytes && given.key.data != nullptr;
}

// False, with the reason in `error`, if the request is not valid.
bool check_request(const tessera_request& given, uint64_t max_value_bytes, std::string& error);

// Of a checked write or scan. Null, with the reason in `error`, if its expiry is out of range.
std::unique_ptr<Submission> make_request(const tessera_request& given, KeyHash hash, int64_t now_ms,
                                         std::string& error);

}  // namespace tessera
