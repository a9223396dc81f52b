// How long request ids last, and why a repeat within ten minutes is never applied again.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "format/record.h"

namespace tessera {

// A key keeps an id for this long after its record was logged.
constexpr std::chrono::minutes kIdLife{15};
// After this long, an attempt that does not find its id cannot tell whether the key has forgotten it.
constexpr std::chrono::minutes kLongestAttempt{3};
// A blocking call may first wait a minute for a busy client. The last minute is for clocks that differ.
static_assert(std::chrono::minutes(10 + 1 + 1) + kLongestAttempt <= kIdLife);

// The Unix second at which to forget an id whose life starts at that time.
inline uint32_t id_end_s(int64_t from_ms) {
  return static_cast<uint32_t>((from_ms / 1000) + std::chrono::seconds(kIdLife).count());
}

// The record must have an id.
inline uint32_t newest_id_end_s(const Record& record) {
  return load<RequestId>(&record.request_ids[record.request_ids.size() - sizeof(RequestId)]).forget_at_s;
}

// A replay may apply a record long after it was logged, and the record cannot change. So the view says which
// ids that may have happened to, and their life starts again from the replay.
struct ReplayedIds {
  uint32_t from_s = 0;   // A record's newest ids, if they would end at this time or later,
  uint32_t until_s = 0;  // last at least until this one.

  uint32_t end_of_newest(uint32_t end_s) const { return end_s >= from_s ? std::max(end_s, until_s) : end_s; }

  // Calls visit(id) for each of the record's ids that lasts beyond that time, with the end that it now has.
  void for_each_living_id(const Record& record, int64_t now_ms, auto visit) const {
    for (size_t at = 0; at < record.request_ids.size(); at += sizeof(RequestId)) {
      auto id = load<RequestId>(record.request_ids.data() + at);
      if (id.forget_at_s == newest_id_end_s(record)) id.forget_at_s = end_of_newest(id.forget_at_s);
      if (int64_t{id.forget_at_s} * 1000 > now_ms) visit(id);
    }
  }

  // A replay has just met records, whose newest ids would end at `first_end_s` or later.
  void note(uint32_t first_end_s, int64_t now_ms) {
    constexpr int64_t kUsualDelayMs = 60'000;
    if (first_end_s >= id_end_s(now_ms - kUsualDelayMs)) return;
    from_s = int64_t{until_s} * 1000 > now_ms ? std::min(from_s, first_end_s) : first_end_s;
    until_s = std::max(until_s, id_end_s(now_ms));
  }
};

}  // namespace tessera
