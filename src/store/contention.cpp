#include "store/contention.h"

#include "base/check.h"

namespace tessera {
namespace {

constexpr Duration kLeastPatience = 5ms;
constexpr Duration kAskAfter = 20ms;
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

Duration Contention::back_off() {
  ++shard_.cluster().stats().write_conflicts;
  const Duration most = shard_.priority().ticket == ticket_ ? 100us : 300us * (1 << std::min(losses_, 5U));
  ++losses_;
  return (most / 2) + Duration(shard_.cluster().random().below(static_cast<uint64_t>(most.count() / 2)));
}

void Contention::press(const Route& route, Time begin) {
  Env& env = shard_.cluster().env();
  const PriorityWord& priority = shard_.priority();
  if (losses_ == 0 || priority.ticket == ticket_) return;
  const Duration age = env.now() - begin;
  if (age < kAskAfter) return;
  if (!asked_) asked_ = {key_, static_cast<uint32_t>(env.wall_ms() - (age / 1ms)), ticket_};
  const bool older = static_cast<int32_t>(priority.since_ms - asked_->since_ms) > 0;
  if (priority.ticket == 0 || older || priority_is_stale()) {
    TESSERA_PROBE("priority asked for");
    shard_.swap_priority(route, priority, *asked_);
  }
}

void Contention::withdraw(const Route& route) {
  if (asked_) shard_.swap_priority(route, *asked_, {});
}

}  // namespace tessera
