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
  round.read(link, directory.stamp_of_level_3(), mutable_bytes_of(of_level_3));
  round.read(link, directory.stamp(), mutable_bytes_of(of_level_4));
}

StampWord Attendance::Reading::decoded() const {
  return std::bit_cast<StampWord>(nearest_intact(stamp(), passes_word_check).value_or(Word{1, 0}));
}

// A later stamp that is new by one clock, and just as old as the last by the other, shows that one's error.
// So a reader that never waits for long learns it from its second reading.
void Attendance::learn_of_a_wrong_clock(Ages before, Ages now) {
  if (!is_close(before.own, now.own) || !is_close(before.server, now.server)) return;
  const bool new_by_own = is_close(now.own, usual_.own);
  const bool new_by_server = is_close(now.server, usual_.server);
  if (new_by_server && !new_by_own) usual_.own = now.own - (now.server - usual_.server);
  if (new_by_own && !new_by_server) usual_.server = now.server - (now.own - usual_.own);
}

Attendance::Belief Attendance::judge(const Reading& reading, Time now) {
  const int64_t stamp_ms = reading.decoded().time_ms;
  const int64_t before_ms = std::exchange(stamp_ms_, stamp_ms);
  const std::optional<Time> last_sent = std::exchange(last_sent_, reading.sent);
  const Ages ages{between(stamp_ms, reading.own_ms), between(stamp_ms, reading.server_ms)};
  // A keeper has come between the two readings, whatever the clocks say.
  const bool risen = last_sent && stamp_ms > before_ms;
  if (const Ages before = std::exchange(ages_, ages); risen) learn_of_a_wrong_clock(before, ages);
  // A server is stamped before it is given a view, so one with no stamp has nothing to be old.
  const bool is_new =
      stamp_ms == 0 || (is_close(ages.own, usual_.own) && is_close(ages.server, usual_.server));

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
