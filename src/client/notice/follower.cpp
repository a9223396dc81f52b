#include "client/notice/follower.h"

#include <algorithm>

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

// A look costs its server about 25 us. So 300 quiet clients take half a core, and a busy one a twentieth.
constexpr Duration kShortestInterval = 500us;
constexpr Duration kQuietInterval = 16ms;
constexpr int kQuietTimePerInterval = 1000;

// A listener comes back for more within a turn or two. One that is later reads the store itself.
constexpr uint64_t kKeptBytes = kMiB;
constexpr size_t kKeptEntries = 256;

}  // namespace

void RingPace::note_activity(Time now) {
  active_at_ = now;
  for (; longest_given_ > kShortestInterval; longest_given_ /= 2) host_.pacer.hurry(longest_given_);
}

// It is a power of two of the shortest, so that the rings are looked at together.
Duration RingPace::interval() {
  // Each group that has one of the rings gets a message.
  const Shard* shard = host_.cluster.shard(ShardId{0});
  const size_t groups = shard != nullptr ? std::ranges::max(shard->view().spec.shard_groups) + 1 : 1;
  const Duration longest =
      kQuietInterval * static_cast<int64_t>(std::clamp<size_t>(followed_rings, 1, groups));
  const Duration wanted = std::min((host_.env.now() - active_at_) / kQuietTimePerInterval, longest);
  Duration interval = kShortestInterval;
  while (2 * interval <= wanted) interval *= 2;
  longest_given_ = std::max(longest_given_, interval);
  return interval;
}

bool Follower::serve(Seat& seat, Harvest& harvest) {
  RingPosition& at = seat.position;
  if (TESSERA_MUTANT(follower_starts_anywhere)) note_end(at);
  if (seat.is_in_doubt || !reaches(at)) return false;
  for (; at.number < next() && !harvest.is_full(); ++at.number)
    kept_[at.number - first_.number].collect(seat.channel, harvest);
  return true;
}

void Follower::note_end(RingPosition end) {
  if (!is_following_ && !reaches(end)) start_at(end);
}

void Follower::look_beyond(const Seat& seat) {
  if (is_following_ || seat.position != RingPosition{first_.life, next()}) return;
  is_following_ = true;
  task_.spawn(follow());
}

void Follower::sit(Seat& seat) {
  seat.taken = seats_.emplace(seat.channel, &seat);
  ++intervals_[seat.interval];
  if (!std::exchange(is_following_, true)) return task_.spawn(follow());
  if (seat.interval != 0ns ? seat.interval < interval_ : intervals_[0ns] == 1 && pace_.interval() < interval_)
    host_.pacer.hurry(std::exchange(interval_, 0ns));
}

void Follower::leave(Seat& seat) {
  if (!seat.taken) return;
  seats_.erase(*seat.taken);
  seat.taken.reset();
  if (--intervals_[seat.interval] == 0) intervals_.erase(seat.interval);
  seat.position.number = std::max(seat.position.number, next());
}

Duration Follower::interval() {
  const auto chosen = intervals_.upper_bound(0ns);
  if (chosen == intervals_.end()) return pace_.interval();
  return chosen == intervals_.begin() ? chosen->first : std::min(chosen->first, pace_.interval());
}

Task<> Follower::follow() {
  ++pace_.followed_rings;
  do {
    // The seats that it wakes will be back, with the same wishes.
    const Duration chosen = intervals_.empty() ? 0ns : intervals_.begin()->first;
    co_await catch_up();
    interval_ = seats_.empty() && chosen != 0ns ? chosen : interval();
    co_await host_.pacer.next(interval_);
  } while (!seats_.empty());
  --pace_.followed_rings;
  is_following_ = false;
}

Task<> Follower::catch_up() {
  const Glance glance = co_await host_.read(key_, version_);
  if (glance.is_unchanged) {
    heard_at_ = host_.env.now();
    co_return;
  }
  OwnedRun head;
  Cause cause = take_run(glance, head);
  const bool is_another = head.life != first_.life && !TESSERA_MUTANT(follower_ignores_life);
  if (cause.status == TESSERA_OK && (is_another || head.next() < next())) cause = kRingLost;
  while (cause.status == TESSERA_OK && next() < head.next()) {
    std::vector<Delivery> deliveries;
    cause = co_await read_deliveries(host_, head, next(), deliveries);
    for (; kept_bytes_ > kKeptBytes || kept_.size() > kKeptEntries; kept_.pop_front(), ++first_.number)
      kept_bytes_ -= kept_.front().bytes();
    for (Delivery& delivery : deliveries) add(std::move(delivery));
  }
  if (cause.status == TESSERA_OK) {
    heard_at_ = host_.env.now();
    version_ = glance.version;
  } else if (cause.status != TESSERA_UNAVAILABLE) {
    // What has gone may lie before some of the seats, so each listener finds out for itself.
    for (const auto& [channel, seat] : seats_) seat->is_in_doubt = true;
    wake_all();
    start_at({head.life, head.next()});
  }
}

// The seats leave before the entry is kept, so that they stay in front of it.
void Follower::add(Delivery delivery) {
  const auto wake = [this](ChannelName from, auto is_wanted) {
    for (auto each = seats_.lower_bound(from); each != seats_.end() && is_wanted(each->first);)
      (each++)->second->wake();
  };
  wake({ChannelKind::kPattern, {}}, [](ChannelName name) { return name.kind == ChannelKind::kPattern; });
  for (const ChannelMessage& message : delivery.messages()) {
    if (seats_.empty()) break;
    wake(message.channel, [&](ChannelName name) { return name == message.channel; });
  }
  kept_bytes_ += delivery.bytes();
  kept_.push_back(std::move(delivery));
}

void Follower::start_at(RingPosition position) {
  first_ = position;
  kept_.clear();
  kept_bytes_ = 0;
  version_ = {};
}

void Follower::wake_all() {
  while (!seats_.empty()) seats_.begin()->second->wake();
}

}  // namespace tessera
