#include "remote/attendance.h"

#include <algorithm>

#include "base/check.h"
#include "format/view.h"

namespace tessera {
namespace {

// That allows for the error in `usual_`.
static_assert(kStampLasts + kBetweenStamps < kViewLease);

// The bounds keep an absurd time from overflowing the arithmetic.
Duration between(int64_t from_ms, int64_t to_ms) {
  constexpr int64_t kYear2096 = 4'000'000'000'000;
  return (std::clamp<int64_t>(to_ms, 0, kYear2096) - std::clamp<int64_t>(from_ms, 0, kYear2096)) * 1ms;
}

bool is_close(Duration one, Duration other) { return std::chrono::abs(one - other) < kStampLasts; }

}  // namespace

void Attendance::Reading::send(Env& env, Round& round, Link& link, const Directory& directory) {
  sent = env.now();
  own_ms = env.wall_ms();
  round.read(link, RegionOffset{wire::kClockAt}, mutable_bytes_of(server_ms));
  round.read(link, directory.first_stamp(), mutable_bytes_of(first));
  round.read(link, directory.stamp(), mutable_bytes_of(regular));
}

StampWord Attendance::Reading::decoded() const {
  return std::bit_cast<StampWord>(nearest_intact(stamp(), passes_word_check).value_or(Word{1, 0}));
}

Duration Attendance::Reading::age() const {
  const StampWord word = decoded();
  return static_cast<int32_t>(static_cast<uint64_t>(server_ms) - word.time_ms - word.server_lead_ms) * 1ms;
}

// A stamp with a wrong time makes new readers wait for the next. So it is the middle one of three clocks.
Word Attendance::Reading::next_stamp(int64_t cluster_ms, uint16_t lapses) const {
  const int64_t time_ms = std::clamp(cluster_ms, std::min(own_ms, server_ms), std::max(own_ms, server_ms));
  if (TESSERA_MUTANT(stamp_by_the_keepers_clocks)) return stamp_at(time_ms, lapses);
  return stamp_at(time_ms, lapses, static_cast<uint32_t>(server_ms) - static_cast<uint32_t>(time_ms));
}

bool Attendance::Ages::are_close_to(Ages other) const {
  return is_close(keepers, other.keepers) && is_close(servers, other.servers);
}

bool Attendance::shows_a_gap(const Reading& reading, const Geometry& geometry) const {
  return geometry.lease_ms == 0 && !TESSERA_MUTANT(watch_by_one_clock) &&
         std::max(between(own_ms_, reading.own_ms), between(server_ms_, reading.server_ms)) >= kViewLease;
}

Attendance::Belief Attendance::judge(const Reading& reading, Time now) {
  own_ms_ = reading.own_ms;
  server_ms_ = reading.server_ms;
  const StampWord stamp = reading.decoded();
  const int64_t stamp_ms = stamp.time_ms;
  const int64_t before_ms = std::exchange(stamp_ms_, stamp_ms);
  const std::optional<Time> last_sent = std::exchange(last_sent_, reading.sent);
  const Duration age = reading.age();
  const Ages ages{between(stamp_ms, reading.own_ms), between(reading.server_ms, reading.own_ms) + age};
  // A keeper has come between the two readings, whatever the clocks say.
  const bool risen = last_sent && stamp_ms > before_ms;
  // A later stamp that is new to the server, and just as old as the last to the reader, shows a clock's
  // error. So a reader that never waits for long learns it from its second reading.
  if (std::exchange(ages_, ages).are_close_to(ages) && risen && is_close(age, 0ms) &&
      !ages.are_close_to(usual_))
    usual_ = {ages.keepers - age, ages.servers - age};
  // A server is stamped before it is given a view, so one with no stamp has nothing to be old.
  const bool is_new = stamp_ms == 0 || (is_close(age, 0ms) && ages.are_close_to(usual_));

  if (risen) believed_as_of_ = last_sent;
  if (risen && !is_new && now - *last_sent < kBetweenStamps) usual_ = ages;
  if (stamp_ms < before_ms) believed_as_of_.reset();

  const bool watched = believed_as_of_ && now - *believed_as_of_ < kViewLease;
  if (is_new || watched || TESSERA_MUTANT(no_wait_for_a_keeper)) {
    believed_as_of_ = reading.sent;
    return is_new || risen || !watched ? Belief::kAsOfThis : Belief::kWatched;
  }
  TESSERA_PROBE("server has an old stamp");
  return risen ? Belief::kAsOfTheLast : Belief::kNone;
}

}  // namespace tessera
