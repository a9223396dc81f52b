#include "store/contention.h"

#include "base/check.h"

namespace tessera {
namespace {

constexpr Duration kLeastPatience = 10ms;
constexpr Duration kAskAfter = 20ms;
constexpr Duration kLongestPause = 80ms;
// The few that have waited this long look more often again.
constexpr Duration kOverdue = 300ms;
// Enough for a client that polls 20 times a second to claim, log and publish.
constexpr Duration kMostPatience = 400ms;

}  // namespace

bool Contention::is_stale(Sighting seen) {
  const Time now = shard_.cluster().env().now();
  auto watched = std::ranges::find(watched_, seen.index, &Watched::index);
  if (watched == watched_.end()) watched = watched_.insert(watched_.end(), {seen.index, 0, now});
  if (watched->number != seen.slot.granted_number()) *watched = {seen.index, seen.slot.granted_number(), now};
  // Each claim over another doubles the wait, so that slow writers do not overtake each other for ever.
  const Duration patience =
      (kLeastPatience + (4 * round_trip_)) * (1 << std::min(seen.slot.claims() - 1, 7U));
  return now - watched->since >= std::min(patience, kMostPatience + (8 * round_trip_));
}

bool Contention::priority_is_stale() const {
  return shard_.cluster().env().now() - shard_.priority_since() > kMostPatience;
}

bool Contention::must_stand_back(const Route& route) {
  const PriorityWord& priority = shard_.priority();
  if (priority.ticket == 0 || priority.ticket == ticket_ || priority.key != key_) return false;
  if (!priority_is_stale()) return true;
  TESSERA_PROBE("stale priority cleared");
  shard_.swap_priority(route, priority, {});
  return false;
}

void Contention::count_loss() {
  ++shard_.cluster().stats().write_conflicts;
  ++losses_;
}

// The more writers there are, the longer each has waited. So together they look at a steady rate, and do
// not swamp the home that the winner needs.
Duration Contention::back_off(Time begin) {
  count_loss();
  const Duration age = shard_.cluster().env().now() - begin;
  Duration most = std::clamp<Duration>(age / 2, 300us, kLongestPause);
  if (age > kOverdue) most /= 4;
  if (shard_.priority().ticket == ticket_) most = 100us;
  return (most / 2) + Duration(shard_.cluster().random().below(static_cast<uint64_t>(most.count() / 2)));
}

bool Contention::press(const Route& route, Time begin) {
  Env& env = shard_.cluster().env();
  const PriorityWord& priority = shard_.priority();
  if (losses_ == 0 || priority.ticket == ticket_) return false;
  const Duration age = env.now() - begin;
  if (age < kAskAfter) return false;
  if (!asked_) asked_ = {key_, static_cast<uint32_t>(env.wall_ms() - (age / 1ms)), ticket_};
  // Taking it from a writer of about the same age would only waste that one's turn.
  const bool much_older = static_cast<int32_t>(priority.since_ms - asked_->since_ms) * 1ms > age / 4;
  if (priority.ticket != 0 && !much_older && !priority_is_stale()) return false;
  TESSERA_PROBE("priority asked for");
  shard_.swap_priority(route, priority, *asked_);
  return true;
}

void Contention::withdraw(const Route& route) {
  if (asked_) shard_.swap_priority(route, *asked_, {});
}

}  // namespace tessera
