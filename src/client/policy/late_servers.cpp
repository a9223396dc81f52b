#include "client/policy/late_servers.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

constexpr Duration kLate = 25ms;
// A stall or a lost packet makes messages late too, but those are then answered all at once.
constexpr Duration kStandsAfter = 150ms;
constexpr int kLeastAnswers = 3;
constexpr Duration kForgottenAfter = 1s;
// A game's tick.
constexpr Duration kWidestSpacing = 50ms;
// A fold takes about ten round trips, and must free a good part of the log each second or two.
constexpr Duration kLongQueue = 100ms;
// A pause leaves a backlog, which should mean a wait. But keepers drop a server that is silent for 400 ms.
constexpr Duration kLongQueueAfterAPause = 250ms;
constexpr Duration kLongestDistance = 100ms;
constexpr Duration kLeastQueue = 1ms;
// Shorter ones cannot add up to the time that a request may wait.
constexpr Duration kNoticeableQueue = 8ms;
constexpr Duration kShortestStep = 5ms;
constexpr Duration kLongestStep = 250ms;

}  // namespace

// What the network explains. A queue that lasts raises the quickest reply, and must not excuse itself.
Duration LateServers::distance(const Link& link, Time now) const {
  const Duration own = std::min(link.quickest_reply(), kLongestDistance);
  return std::max(own, cluster_.peers().sender().common_delay(now)) * 5 / 4;
}

Duration LateServers::queue_at(const Peer& peer, Time now) const {
  const Link* link = peer.current();
  return link == nullptr ? 0ns : std::max(link->last_answered().took - distance(*link, now), 0ns);
}

// It is the longest of more than an eighth of the shards. In a wide cluster some home is nearly always late.
void LateServers::follow_common_queue(Time now) {
  queues_.clear();
  for (ShardId number{}; number < cluster_.shards(); ++number) {
    const Shard* shard = cluster_.shard(number);
    const bool is_routed = shard != nullptr && shard->latest_route();
    queues_.push_back(is_routed ? queue_at(*shard->latest_route()->home().peer, now) : 0ns);
  }
  const auto chosen = queues_.begin() + ((std::ssize(queues_) - 1) / 8);
  std::ranges::nth_element(queues_, chosen, std::greater());
  // It moves in steps, so that one late reply changes little.
  common_queue_ = std::clamp(*chosen, common_queue_ / 2, 2 * std::max(common_queue_, kLeastQueue));
  if (common_queue_ < kLeastQueue) common_queue_ = 0ns;
  // A batch whose steps fall apart sends more messages, so it waits for as long as replies are known to take.
  const Duration usual = (4 * common_queue_) + (2 * cluster_.peers().sender().common_delay(now));
  cluster_.set_longest_step(std::clamp(usual, kShortestStep, kLongestStep));
}

bool LateServers::is_still_late(Late& late, const Link& link, Time now, Duration excused) {
  if (!link.open()) return false;
  late.owed = link.owed_for(now) - excused;
  if (late.owed > kLate) late.seen_at = now;
  const Link::Exchange last = link.last_answered();
  const bool has_answered = std::exchange(late.answered, last.sent) != last.sent;
  late.answers = std::min(late.answers + int{has_answered}, kLeastAnswers);
  late.stands |= late.answers == kLeastAnswers && last.sent + last.took - late.since >= kStandsAfter;
  // Half, so that the steps which hold a queue at that length do not end themselves.
  const bool is_prompt = has_answered && last.took - excused <= kLate / 2;
  return !is_prompt && now - late.seen_at < kForgottenAfter;
}

void LateServers::look(Time now) {
  follow_common_queue(now);
  const bool was_any_late = !late_.empty();
  auto before = std::exchange(late_, {});
  servers_ = 0;
  cluster_.peers().for_each([&](const Peer& peer) {
    Link* const link = peer.current();
    if (link == nullptr) return;
    servers_ += link->open() ? 1 : 0;
    link->set_spacing(0ns);
    const Duration excused = distance(*link, now) + (2 * common_queue_);
    if (auto known = before.extract(&peer); known && is_still_late(known.mapped(), *link, now, excused)) {
      late_.insert(std::move(known));
    } else if (link->open() && link->owed_for(now) - excused > kLate) {
      late_[&peer] = {now - link->owed_for(now), now, link->last_answered().sent};
    }
  });
  if (late_.empty() && !was_any_late) return;

  for (ShardId number{}; number < cluster_.shards(); ++number) {
    if (Shard* shard = cluster_.shard(number)) relieve(*shard, now);
  }
  // If many are late, steps that waited for none of them would fall apart.
  const auto standing = std::ranges::count_if(late_, [](auto& each) { return each.second.stands; });
  if (std::cmp_greater(4 * standing, servers_)) return;
  for (const auto& [peer, late] : late_) {
    if (late.stands)
      peer->current()->set_spacing(std::clamp(queue_at(*peer, now) * 3 / 4, 1ns, kWidestSpacing));
  }
}

bool LateServers::sees_queues() const {
  return common_queue_ >= kNoticeableQueue ||
         std::ranges::any_of(late_, [](const auto& each) { return each.second.stands; });
}

bool LateServers::has_long_queue(Shard& shard, Use use, Time now) const {
  if (is_calm() || !shard.latest_route()) return false;
  const Duration longest = shard.log().recovers(now) ? kLongQueueAfterAPause : kLongQueue;
  // Each round of a request stands in a common queue, so a third is long enough. A reply that is still owed
  // was not merely left unread by an owner that polls seldom.
  const Link* const home = shard.latest_route()->home().peer->current();
  if (common_queue_ > longest / 3 && home != nullptr && home->owed_for(now) > longest / 6) return true;
  const std::span copies(shard.latest_route()->replicas);
  return std::ranges::any_of(use == Use::kRead ? copies.first(1) : copies, [&](const Replica& copy) {
    const auto found = late_.find(copy.peer);
    return found != late_.end() && found->second.stands && found->second.owed > longest;
  });
}

void LateServers::relieve(Shard& shard, Time now) {
  const Peer* latest = nullptr;
  Duration longest = kLate;
  Duration queues{0};
  for (const auto& [member, peer] : shard.members_up()) {
    queues += queue_at(*peer, now);
    const auto found = late_.find(peer.get());
    if (found != late_.end() && found->second.stands && found->second.owed > longest)
      std::tie(latest, longest) = std::pair(peer.get(), found->second.owed);
  }
  // A decoded READ stands in the queues of all the others.
  const bool decodes = latest != nullptr && longest > queues - queue_at(*latest, now);
  if (decodes) TESSERA_PROBE("late server spared");
  shard.spare(decodes ? latest : nullptr);
}

}  // namespace tessera
