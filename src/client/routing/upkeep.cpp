#include "client/routing/upkeep.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

constexpr Duration kBetweenRuns = 100ms;
constexpr Duration kRenewAfter = Duration(kViewLease) / 2;
constexpr Duration kRenewBy = kViewLease - 300ms;
constexpr Duration kFrugalFor = 1min;

}  // namespace

bool is_watched(const View& view, const Member& member) {
  const auto is_up = [&](const Copy& copy) { return view.is_up(copy.member); };
  return std::ranges::count(view.copies, member.id, &Copy::member) != 0 &&
         (member.up || std::ranges::none_of(view.copies, is_up)) && !view.is_displaced(member);
}

void Upkeep::follow(const std::vector<const View*>& views) {
  decltype(polls_) polls;
  for (const View* view : views) {
    const auto add = [&](uint32_t id) {
      const Member* member = view->member(id);
      if (member != nullptr && member->up && !polls.contains(member->incarnation))
        polls[member->incarnation] = cluster_.poll_of(*member);
    };
    for (const Voter& voter : view->voters) add(voter.member);
    for (const Copy& copy : view->copies) add(copy.member);
    for (const Copy& copy : view->read_from) add(copy.member);
  }
  // These come last, since another view may have the same incarnation as up, in a later life.
  for (const View* view : views) {
    for (const Member& member : view->members) {
      if (is_watched(*view, member) && !polls.contains(member.incarnation))
        polls[member.incarnation] = cluster_.poll_of(member);
    }
  }
  polls_ = std::move(polls);
  cluster_.time().follow(views);
}

void Upkeep::run() {
  const Moment begin = cluster_.moment();
  const Time now = begin.time;
  const Duration since_last = kBetweenRuns + (now - std::max(next_run_, now - kViewLease));
  next_run_ = now + kBetweenRuns;
  if (cluster_.peers().sender().local_fault() == LinkFault::kNoDescriptors) free_descriptors(now);
  const bool is_frugal = now < frugal_until_ || TESSERA_MUTANT(only_used_groups_are_asked);
  const std::set<std::string> in_use = is_frugal ? servers_in_use(now) : std::set<std::string>();
  for (const auto& [incarnation, poll] : polls_) {
    if (covers(poll->sent(), begin, kRenewAfter) || (is_frugal && !in_use.contains(poll->address())))
      continue;
    // The READs wait for a message to ride on for as long as the lease allows. An owner that polls seldom
    // needs one turn to send them, and another to hear the answer. With no keeper, a late answer would be
    // final.
    const Duration spare = poll->sent().time + kRenewBy - now - (2 * since_last);
    const bool may_ride = poll->sent().order != 0 && !poll->lacks_a_keeper() && spare > 0ns;
    poll->ask(begin, kRenewAfter, may_ride ? spare : 0ns);
  }
  // Otherwise the voters of a group that no request needs could all be replaced in time.
  if (Shard* shard = cluster_.shard(ShardId{runs_++ % cluster_.shards()})) shard->follow_voters();
}

std::set<std::string> Upkeep::servers_in_use(Time now) const {
  std::set<std::string> addresses;
  for (ShardId number{}; number < cluster_.shards(); ++number) {
    const Shard* shard = cluster_.shard(number);
    if (shard == nullptr || !shard->is_in_use(now)) continue;
    for (const Member& member : shard->view().members) addresses.insert(member.address);
  }
  return addresses;
}

// A connection that is given up costs a wait for the next stamp, so that is done only for a request's sake.
void Upkeep::free_descriptors(Time now) {
  const std::set<std::string> in_use = servers_in_use(now);
  const auto lacks_one = [&](const auto& entry) {
    const Link* link = entry.second->current();
    return link != nullptr && link->fault() == LinkFault::kNoDescriptors &&
           in_use.contains(entry.first.first);
  };
  if (std::ranges::any_of(cluster_.peers().all(), lacks_one)) give_up_unused(now);
}

void Upkeep::give_up_unused(Time now) {
  frugal_until_ = now + kFrugalFor;
  const std::set<std::string> in_use = servers_in_use(now);
  for (const auto& [name, peer] : cluster_.peers().all()) {
    // One with no incarnation is being asked for its views.
    if (name.second != 0 && !in_use.contains(name.first)) peer->hang_up();
  }
}

}  // namespace tessera
