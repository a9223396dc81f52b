#include "keeper/failover/election.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "base/check.h"
#include "format/vote_only.h"

namespace tessera {
namespace {

// That is the home's, unless the whole of it is down.
uint32_t voting_group(const View& view) {
  const Member* home = view.copies.empty() ? nullptr : view.member(view.copies.front().member);
  const ServerSpec* server = home != nullptr ? view.spec.find(home->address) : nullptr;
  const auto is_up_there = [&](const Member& member) {
    const ServerSpec* other = view.spec.find(member.address);
    return member.up && other != nullptr && other->group == server->group;
  };
  return server != nullptr && std::ranges::any_of(view.members, is_up_there)
             ? server->group
             : view.spec.shard_groups[view.shard];
}

// With `by_rack` each rack has one vote, however few they are.
std::vector<Voter> weigh(const std::vector<const Member*>& members, uint32_t m, bool by_rack) {
  std::map<std::string_view, uint32_t> racks;
  for (const Member* member : members) ++racks[member->failure_domain()];
  const auto sizes = std::views::values(racks);
  const uint64_t limit = by_rack ? kWholeVote : limit_of_a_rack(std::vector(sizes.begin(), sizes.end()), m);
  std::vector<Voter> voters;
  voters.reserve(members.size());
  for (const Member* member : members) {
    const uint64_t share = std::min<uint64_t>(kWholeVote, limit / racks[member->failure_domain()]);
    voters.push_back({member->id, static_cast<uint32_t>(share)});
  }
  std::ranges::sort(voters, {}, &Voter::member);
  return voters;
}

uint32_t count_votes(const std::vector<Voter>& voters) {
  uint64_t total = 0;
  for (const Voter& voter : voters) total += voter.weight;
  return (total + (kWholeVote / 2)) / kWholeVote;
}

// The servers of the spec that may vote.
struct Electorate {
  bool has_racks = false;  // Enough to hold the blocks of a stripe apart, so that a rack is what may be lost.
  bool one_may_be_up = false;  // Of those that are down, since another keeper reaches it.
  size_t listed = 0;
  std::vector<const Member*> up;
  std::vector<const Member*> down;
  std::vector<const Member*> leaving;  // And up.
};

Electorate find_electorate(const View& view, const std::set<std::string>& contested) {
  const uint32_t group = voting_group(view);
  const auto takes_data = [&](const ServerSpec& server) { return server.group == group && !server.draining; };
  // A group that is being drained as a whole keeps its votes until the home has left.
  const bool leaves = std::ranges::none_of(view.spec.servers, takes_data);
  const auto may_vote = [&](const ServerSpec& server) {
    return server.group == group && (leaves || !is_leaving(server));
  };
  Electorate all;
  std::set<std::string_view> racks;
  for (const ServerSpec& server : view.spec.servers) {
    if (!may_vote(server)) continue;
    if (!only_votes(server)) racks.insert(server.rack.empty() ? server.address : server.rack);
    ++all.listed;
  }
  all.has_racks = racks.size() >= view.geometry().columns();
  for (const Member& member : view.members) {
    const ServerSpec* server = view.spec.find(member.address);
    if (server != nullptr && may_vote(*server) && !view.is_displaced(member))
      (member.up ? all.up : all.down).push_back(&member);
    if (server != nullptr && server->group == group && !may_vote(*server) && member.up)
      all.leaving.push_back(&member);
  }
  all.one_may_be_up = std::ranges::any_of(
      all.down, [&](const Member* member) { return contested.contains(member->address); });
  // One that has just gone down is the likeliest to return. A rack's servers may have died as one, so each
  // rack has a turn before any has a second.
  std::ranges::sort(all.down, {}, [&](const Member* member) {
    return std::pair(std::ranges::count(view.voters, member->id, &Voter::member) == 0, member->id);
  });
  std::map<std::string_view, uint32_t> turns_of_racks;
  std::map<uint32_t, std::pair<uint32_t, size_t>> turns;
  for (const Member* member : all.down)
    turns.emplace(member->id, std::pair(turns_of_racks[member->failure_domain()]++, turns.size()));
  std::ranges::sort(all.down, {}, [&](const Member* member) { return turns.at(member->id); });
  return all;
}

std::vector<Voter> hand_out_votes(const View& view, const Electorate& all, bool by_rack) {
  // Servers that are down make up the least number of votes, unless the operator has given them up. If they
  // were only paused, the group then still has a majority after m others have crashed.
  const Geometry& geometry = view.geometry();
  std::vector<const Member*> chosen = all.up;
  const auto count = [&] { return count_votes(weigh(chosen, geometry.m, by_rack)); };
  // But they may be dead, so those that are being drained stand in for them. The drain then waits.
  for (const Member* member : all.leaving) {
    const uint32_t before = count();
    if (all.down.empty() || before >= geometry.least_votes()) break;
    chosen.push_back(member);
    if (count() <= before) chosen.pop_back();
  }
  for (const Member* member : all.down) {
    if (count() >= geometry.least_votes()) break;
    if (!view.loss.lists_member(member->id)) chosen.push_back(member);
  }
  std::vector<Voter> voters = weigh(chosen, geometry.m, by_rack);
  // When exactly half are out, the half with the home goes on.
  for (Voter& voter : voters)
    voter.weight += !view.copies.empty() && voter.member == view.copies.front().member ? kCastingVote : 0;
  return voters;
}

int can_lose(const View& view, const std::vector<Voter>& voters,
             const std::function<bool(uint32_t member)>& alive) {
  std::map<std::string_view, uint32_t> weights;
  uint32_t absent = 0;
  for (const Voter& voter : voters)
    (alive(voter.member) ? weights[view.member(voter.member)->failure_domain()] : absent) += voter.weight;
  // They vote as blocs, numbered in the order of their loss: those that are absent, and then the heaviest.
  std::vector<Voter> blocs{{.weight = absent}};
  for (const uint32_t weight : std::views::values(weights)) blocs.push_back({.weight = weight});
  std::ranges::sort(std::span(blocs).subspan(1), std::greater(), &Voter::weight);
  for (uint32_t number = 0; number < blocs.size(); ++number) blocs[number].member = number;
  int losses = -1;
  while (losses < std::ssize(weights) &&
         Tally(blocs, [&](uint32_t bloc) { return std::cmp_greater(bloc, losses + 1); }).is_quorum())
    ++losses;
  return losses;
}

}  // namespace

std::vector<Voter> elect_voters(const View& view, const std::set<std::string>& contested) {
  const Geometry& geometry = view.geometry();
  const Electorate all = find_electorate(view, contested);
  // A keeper that knows of no voters hears all of the group but m. It must meet any quorum of the first ones.
  if (view.voters.empty() && (all.up.size() + geometry.m < all.listed ||
                              all.up.size() < std::min<size_t>(2 * size_t{geometry.m}, all.listed)))
    return {};

  const auto is_up = [&](uint32_t member) { return view.is_up(member); };
  std::vector<Voter> voters = hand_out_votes(view, all, false);
  // With so few racks up that the votes could outlast the loss of none, each server has one, so that more of
  // them can go. Otherwise racks keep theirs, since one that is down may return. They always do while this
  // keeper alone may be missing one, because the next rack to die would then be the first.
  const int to_outlast = all.one_may_be_up ? -1 : std::max(can_lose(view, voters, is_up), 1);
  if (std::vector<Voter> by_rack = hand_out_votes(view, all, true);
      all.has_racks && can_lose(view, by_rack, is_up) >= to_outlast)
    voters = std::move(by_rack);
  return Tally(voters, is_up).is_quorum() ? voters : view.voters;
}

bool has_due_voters(const View& view, const std::set<std::string>& contested) {
  return view.former_voters.empty() && elect_voters(view, contested) == view.voters;
}

void pass_on_votes(const View& before, bool spread, const std::set<std::string>& contested, View& next) {
  next.voters = before.voters;
  next.former_voters = spread ? std::vector<Voter>() : before.former_voters;
  if (!next.former_voters.empty() || has_due_voters(next, contested)) return;
  // Status goes by the published view, and misses a commit that only etcd has. It must know of each new voter
  // as up, or it would take no notice of that one's death.
  std::vector<Voter> elected = elect_voters(next, contested);
  const auto is_news = [&](uint32_t id) { return next.is_up(id) && !before.is_up(id) && !votes(before, id); };
  if (!before.voters.empty() && std::ranges::any_of(elected, is_news, &Voter::member)) return;
  // A rack that gains weight by another's fall may become a quorum, and it may have died unnoticed before. So
  // the voters as they are must first hear of that fall.
  const auto falls = [&](const Member& member) { return member.up && !next.is_up(member.id); };
  const auto gains = [&](const Voter& voter) {
    const auto old = std::ranges::find(before.voters, voter.member, &Voter::member);
    return old != before.voters.end() && voter.weight > old->weight + kCastingVote;
  };
  if (std::ranges::any_of(before.members, falls) && std::ranges::any_of(elected, gains)) return;
  next.former_voters = std::exchange(next.voters, std::move(elected));
}

bool is_quorum(const View& view, const ClusterHealth& health,
               const std::function<Presence(const Member&)>& presence) {
  const auto present = [&](uint32_t id) {
    return view.member(id) != nullptr && presence(*view.member(id)) == Presence::kPresent;
  };
  // A keeper that reaches nobody is cut off itself. Servers that were added in place of the dead are no
  // members yet.
  const bool hears_any =
      std::ranges::any_of(view.members,
                          [&](const Member& member) { return presence(member) != Presence::kMissing; }) ||
      std::ranges::any_of(health.spec.servers, [&](const ServerSpec& server) {
        return server.group == health.spec.shard_groups[view.shard] &&
               view.member_at(server.address) == nullptr && !health.dead.contains(server.address) &&
               !health.disputed.contains(server.address);
      });
  // The view can take a loss up only once there is a quorum.
  const auto offered = std::ranges::find(health.spec.losses, view.shard, &Loss::shard);
  const Loss& loss = offered != health.spec.losses.end() ? *offered : view.loss;
  const auto missing = [&](uint32_t id) {
    const Member* member = view.member(id);
    if (member == nullptr || presence(*member) != Presence::kMissing) return false;
    // A firewall can refuse connections too, so only the operator can tell that a server has ended.
    return !(loss.switched_off && hears_any && loss.lists_member(id));
  };
  // After a power cut no voter has anything left to tell, and those that stay dark are too few to serve a
  // client. The retired voter is no server, so it cannot have been wiped.
  const auto were_wiped = [&](const std::vector<Voter>& voters) {
    return std::ranges::none_of(voters, present, &Voter::member) &&
           Tally(voters, [&](uint32_t id) { return id != kRetiredVoter && !missing(id); }).is_quorum();
  };
  const auto suffice = [&](const std::vector<Voter>& voters) {
    return Tally(voters, present).is_quorum() || Tally(voters, std::not_fn(missing)).is_unanimous() ||
           were_wiped(voters);
  };
  return (suffice(view.voters) && (suffice(view.former_voters) || TESSERA_MUTANT(no_former_voters))) ||
         TESSERA_MUTANT(no_quorum);
}

bool may_have_gone_on(const View& view, const std::function<Presence(const Member&)>& presence) {
  const auto is_out = [&](uint32_t id) {
    return view.member(id) == nullptr || presence(*view.member(id)) != Presence::kPresent;
  };
  // Every later epoch began with a fence on one of the copies.
  if (std::ranges::none_of(view.copies, is_out, &Copy::member) || TESSERA_MUTANT(trust_survivors))
    return false;
  return Tally(view.voters, is_out).is_quorum() || Tally(view.former_voters, is_out).is_quorum();
}

int quorum_can_lose(const View& view, const std::function<bool(uint32_t member)>& alive) {
  return can_lose(view, view.voters, alive);
}

bool next_group_has_votes(const View& view, const std::function<bool(uint32_t member)>& alive) {
  if (voting_group(view) == view.spec.shard_groups[view.shard] || TESSERA_MUTANT(next_group_needs_no_votes))
    return true;
  View moved = view;
  moved.copies.clear();
  const std::vector<Voter> voters = hand_out_votes(moved, find_electorate(moved, {}), false);
  return Tally(voters, alive).is_unanimous() && count_votes(voters) >= view.geometry().least_votes();
}

bool may_return(const View& view, uint32_t member) {
  const Member* found = view.member(member);
  return found != nullptr && !found->up && !view.is_displaced(*found);
}

bool votes(const View& view, uint32_t member) {
  return std::ranges::count(view.voters, member, &Voter::member) != 0 ||
         std::ranges::count(view.former_voters, member, &Voter::member) != 0;
}

}  // namespace tessera
