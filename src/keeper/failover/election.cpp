#include "keeper/failover/election.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"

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

// Where the members are in so many racks, each rack has one vote.
std::vector<Voter> weigh(const std::vector<const Member*>& members, uint32_t least_racks) {
  std::map<std::string_view, uint32_t> rack_sizes;
  for (const Member* member : members) ++rack_sizes[member->failure_domain()];
  const bool by_rack = rack_sizes.size() >= least_racks;
  std::vector<Voter> voters;
  voters.reserve(members.size());
  for (const Member* member : members)
    voters.push_back({member->id, kWholeVote / (by_rack ? rack_sizes[member->failure_domain()] : 1)});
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
  bool small = false;      // m losses would leave them without a majority, even if they were all up.
  bool one_may_be_up = false;  // Of those that are down, since another keeper reaches it.
  size_t listed = 0;
  std::vector<const Member*> up;
  std::vector<const Member*> down;
};

Electorate find_electorate(const View& view, const std::set<std::string>& contested) {
  const uint32_t group = voting_group(view);
  const auto stays = [&](const ServerSpec& server) { return server.group == group && !server.draining; };
  // A group that is being drained as a whole keeps its votes until the home has left.
  const bool leaves = std::ranges::none_of(view.spec.servers, stays);
  const auto may_vote = [&](const ServerSpec& server) {
    return leaves ? server.group == group : stays(server);
  };
  Electorate all;
  std::set<std::string_view> racks;
  for (const ServerSpec& server : view.spec.servers) {
    if (!may_vote(server)) continue;
    racks.insert(server.rack.empty() ? server.address : server.rack);
    ++all.listed;
  }
  all.has_racks = racks.size() >= view.geometry().columns();
  all.small = (all.has_racks ? racks.size() : all.listed) < view.geometry().least_votes();
  for (const Member& member : view.members) {
    const ServerSpec* server = view.spec.find(member.address);
    if (server != nullptr && may_vote(*server) && !view.is_displaced(member))
      (member.up ? all.up : all.down).push_back(&member);
  }
  all.one_may_be_up = std::ranges::any_of(
      all.down, [&](const Member* member) { return contested.contains(member->address); });
  // One that has just gone down is the likeliest to return.
  std::ranges::sort(all.down, {}, [&](const Member* member) {
    return std::pair(std::ranges::count(view.voters, member->id, &Voter::member) == 0, member->id);
  });
  return all;
}

std::vector<Voter> hand_out_votes(const View& view, const Electorate& all, uint32_t least_racks) {
  // Servers that are down make up the least number of votes, unless the operator has given them up. If they
  // were only paused, the group then still has a majority after m others have crashed.
  const uint32_t least = view.geometry().least_votes();
  // etcd makes up the rest, but is never a quorum by itself.
  const auto with_etcd = [&](std::vector<Voter> voters) {
    if (const uint32_t cast = count_votes(voters); all.small && cast > 1 && cast < least)
      voters.push_back({kEtcdVoter, std::min(least - cast, cast - 1) * kWholeVote});
    return voters;
  };
  std::vector<const Member*> chosen = all.up;
  for (const Member* member : all.down) {
    if (count_votes(weigh(chosen, least_racks)) >= least) break;
    if (!view.loss.lists_member(member->id)) chosen.push_back(member);
  }
  // Where they would outweigh those that are up, every quorum would need etcd, and none would be left once it
  // had restarted.
  const auto is_up = [&](uint32_t member) { return view.is_up(member); };
  std::vector<Voter> voters = weigh(chosen, least_racks);
  if (std::vector<Voter> of_those_up = weigh(all.up, least_racks);
      all.small && !all.one_may_be_up && count_votes(of_those_up) > 1 &&
      !Tally(with_etcd(voters), is_up, false).is_quorum())
    voters = std::move(of_those_up);
  voters = with_etcd(std::move(voters));
  // When exactly half are out, the half with the home goes on.
  for (Voter& voter : voters)
    voter.weight += !view.copies.empty() && voter.member == view.copies.front().member ? kCastingVote : 0;
  return voters;
}

int can_lose(const View& view, const std::vector<Voter>& voters,
             const std::function<bool(uint32_t member)>& alive, bool counts_etcd = true) {
  std::map<std::string_view, uint64_t> weights;
  for (const Voter& voter : voters) {
    if (voter.member != kEtcdVoter && alive(voter.member))
      weights[view.member(voter.member)->failure_domain()] += voter.weight;
  }
  const auto is_left = [&](uint32_t id) {
    return alive(id) && weights.contains(view.member(id)->failure_domain());
  };
  int losses = -1;
  for (; Tally(voters, is_left, counts_etcd).is_quorum(); ++losses)
    weights.erase(std::ranges::max_element(weights, {}, [](const auto& each) { return each.second; }));
  return losses;
}

bool has_etcd(const std::vector<Voter>& voters) {
  return std::ranges::count(voters, kEtcdVoter, &Voter::member) != 0;
}

// A silent run stays until another is new, or until a member has been removed.
std::vector<EtcdRun> elect_runs(const std::vector<EtcdRun>& named, const ClusterHealth& health) {
  const auto is_named = [&](EtcdRun run) { return std::ranges::count(named, run) != 0; };
  const bool has_shrunk = health.etcd_members != 0 && health.etcd_members < named.size();
  return has_shrunk || !std::ranges::all_of(health.etcd_runs, is_named) ? health.etcd_runs : named;
}

bool casts_vote(std::span<const EtcdRun> runs, std::span<const EtcdRun> named) {
  return are_most_of(runs, named) || TESSERA_MUTANT(any_etcd_votes);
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
  std::vector<Voter> voters =
      hand_out_votes(view, all, all.small ? geometry.columns() : geometry.least_votes());
  // With so few racks up that the votes could outlast the loss of none, each server has one, so that more of
  // them can go. Otherwise racks keep theirs, since one that is down may return. They always do while this
  // keeper alone may be missing one, because the next rack to die would then be the first.
  const int to_outlast = all.one_may_be_up ? -1 : std::max(can_lose(view, voters, is_up), 1);
  if (std::vector<Voter> by_rack = hand_out_votes(view, all, 1);
      all.has_racks && can_lose(view, by_rack, is_up) >= to_outlast)
    voters = std::move(by_rack);
  return Tally(voters, is_up).is_quorum() ? voters : view.voters;
}

bool etcd_has_lost_its_vote(const View& view, std::span<const EtcdRun> runs) {
  return (has_etcd(view.voters) && !casts_vote(runs, view.etcd_runs)) ||
         (has_etcd(view.former_voters) && !casts_vote(runs, view.former_etcd_runs));
}

bool has_due_voters(const View& view, const ClusterHealth& health) {
  return view.former_voters.empty() && elect_voters(view, health.contested) == view.voters &&
         elect_runs(view.etcd_runs, health) == view.etcd_runs;
}

void pass_on_votes(const View& before, bool spread, const ClusterHealth& health, View& next) {
  next.voters = before.voters;
  next.etcd_runs = before.etcd_runs;
  next.former_voters = spread ? std::vector<Voter>() : before.former_voters;
  next.former_etcd_runs = spread ? std::vector<EtcdRun>() : before.former_etcd_runs;
  if (!next.former_voters.empty() || has_due_voters(next, health)) return;
  next.former_voters = std::exchange(next.voters, elect_voters(next, health.contested));
  next.former_etcd_runs = std::exchange(next.etcd_runs, elect_runs(next.etcd_runs, health));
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
    // A firewall can refuse connections too, so a refusal counts only once the operator has accepted a loss.
    const bool switched_off = loss.switched_off && hears_any;
    return !loss.lists_member(id) || !(switched_off || health.refusing.contains(member->address));
  };
  // Clients count etcd's vote whatever happens. So before a shard is given up, the servers must outvote it.
  const bool counts_etcd = !health.doubted && !view.stranded;
  // After a power cut no voter has anything left to tell, and those that stay dark are too few to serve a
  // client.
  const auto were_wiped = [&](const std::vector<Voter>& voters) {
    return std::ranges::none_of(voters, present, &Voter::member) &&
           Tally(voters, std::not_fn(missing), false).is_quorum();
  };
  const auto suffice = [&](const std::vector<Voter>& voters, const std::vector<EtcdRun>& named) {
    return Tally(voters, present, counts_etcd && casts_vote(health.etcd_runs, named)).is_quorum() ||
           Tally(voters, std::not_fn(missing)).is_unanimous() || were_wiped(voters);
  };
  return (suffice(view.voters, view.etcd_runs) &&
          (suffice(view.former_voters, view.former_etcd_runs) || TESSERA_MUTANT(no_former_voters))) ||
         TESSERA_MUTANT(no_quorum);
}

bool rests_on_etcd(const View& view, const std::function<Presence(const Member&)>& presence) {
  const auto is_out = [&](uint32_t id) {
    return view.member(id) == nullptr || presence(*view.member(id)) != Presence::kPresent;
  };
  // Every later epoch began with a fence on one of the copies.
  if (std::ranges::none_of(view.copies, is_out, &Copy::member) || TESSERA_MUTANT(trust_survivors))
    return false;
  const bool with_etcd = !TESSERA_MUTANT(half_needs_no_proof);
  return Tally(view.voters, is_out, with_etcd).is_quorum() ||
         Tally(view.former_voters, is_out, with_etcd).is_quorum();
}

const std::vector<EtcdRun>& oldest_runs(const View& view) {
  return view.former_voters.empty() ? view.etcd_runs : view.former_etcd_runs;
}

int quorum_can_lose(const View& view, const std::function<bool(uint32_t member)>& alive, bool counts_etcd) {
  return can_lose(view, view.voters, alive, counts_etcd);
}

bool votes(const View& view, uint32_t member) {
  return std::ranges::count(view.voters, member, &Voter::member) != 0 ||
         std::ranges::count(view.former_voters, member, &Voter::member) != 0;
}

}  // namespace tessera
