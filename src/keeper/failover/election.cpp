#include "keeper/failover/election.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"

namespace tessera {
namespace {

uint32_t group_of_home(const View& view) {
  const Member* home = view.copies.empty() ? nullptr : view.member(view.copies.front().member);
  const ServerSpec* server = home != nullptr ? view.spec.find(home->address) : nullptr;
  return server != nullptr ? server->group : view.spec.shard_groups[view.shard];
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

uint64_t total_weight(const std::vector<Voter>& voters) {
  uint64_t total = 0;
  for (const Voter& voter : voters) total += voter.weight;
  return total;
}

// Whether m losses would leave these servers without a majority, even if they were all up. Racks are what
// is lost if there are enough of them to hold the blocks of a stripe apart.
bool is_small(const Spec& spec, const std::function<bool(const ServerSpec&)>& counts) {
  std::set<std::string_view> racks;
  size_t servers = 0;
  for (const ServerSpec& server : spec.servers) {
    if (!counts(server)) continue;
    racks.insert(server.rack.empty() ? server.address : server.rack);
    ++servers;
  }
  return servers > 0 &&
         (racks.size() >= spec.geometry.columns() ? racks.size() : servers) < spec.geometry.least_votes();
}

}  // namespace

std::vector<Voter> elect_voters(const View& view) {
  const uint32_t group = group_of_home(view);
  const uint32_t m = view.geometry().m;
  const auto stays = [&](const ServerSpec& server) { return server.group == group && !server.draining; };
  std::vector<const Member*> chosen;
  std::vector<const Member*> down;
  for (const Member& member : view.members) {
    const ServerSpec* server = view.spec.find(member.address);
    if (server != nullptr && stays(*server) && !view.is_displaced(member))
      (member.up ? chosen : down).push_back(&member);
  }
  // A keeper that knows of no voters hears all of the group but m. It must meet any quorum of the first ones.
  const size_t listed = std::ranges::count_if(view.spec.servers, stays);
  if (view.voters.empty() &&
      (chosen.size() + m < listed || chosen.size() < std::min<size_t>(2 * size_t{m}, listed)))
    return {};

  const bool small = is_small(view.spec, stays);
  const uint32_t least_racks = small ? view.geometry().columns() : view.geometry().least_votes();

  // Servers that are down make up the least number of votes, unless the operator has given them up. If they
  // were only paused, the group then still has a majority after m others have crashed.
  const uint64_t wanted = uint64_t{view.geometry().least_votes()} * kWholeVote;
  for (const Member* member : down) {
    if (total_weight(weigh(chosen, least_racks)) + (kWholeVote / 2) > wanted) break;
    if (!view.loss.lists_member(member->id)) chosen.push_back(member);
  }
  std::vector<Voter> voters = weigh(chosen, least_racks);
  // etcd makes up the rest, but is never a quorum by itself.
  const auto cast = static_cast<uint32_t>((total_weight(voters) + (kWholeVote / 2)) / kWholeVote);
  if (const uint32_t least = view.geometry().least_votes(); cast > 1 && cast < least && small)
    voters.push_back({kEtcdVoter, std::min(least - cast, cast - 1) * kWholeVote});
  // When exactly half are out, the half with the home goes on.
  for (Voter& voter : voters)
    voter.weight += !view.copies.empty() && voter.member == view.copies.front().member ? kCastingVote : 0;
  const Tally up(voters, [&](uint32_t member) { return view.is_up(member); });
  return up.is_quorum() ? voters : view.voters;
}

bool is_quorum(const View& view, const ClusterHealth& health,
               const std::function<Presence(const Member&)>& presence) {
  const auto present = [&](uint32_t id) {
    return view.member(id) != nullptr && presence(*view.member(id)) == Presence::kPresent;
  };
  const bool hears_any = std::ranges::any_of(
      view.members, [&](const Member& member) { return presence(member) != Presence::kMissing; });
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
  const auto suffice = [&](const std::vector<Voter>& voters) {
    return Tally(voters, present, counts_etcd).is_quorum() ||
           Tally(voters, std::not_fn(missing)).is_unanimous() || were_wiped(voters);
  };
  return (suffice(view.voters) && (suffice(view.former_voters) || TESSERA_MUTANT(no_former_voters))) ||
         TESSERA_MUTANT(no_quorum);
}

int quorum_can_lose(const View& view, const std::function<bool(uint32_t member)>& alive) {
  std::map<std::string_view, uint64_t> weights;
  for (const Voter& voter : view.voters) {
    if (voter.member != kEtcdVoter && alive(voter.member))
      weights[view.member(voter.member)->failure_domain()] += voter.weight;
  }
  const auto is_left = [&](uint32_t id) {
    return alive(id) && weights.contains(view.member(id)->failure_domain());
  };
  int losses = -1;
  for (; Tally(view.voters, is_left).is_quorum(); ++losses)
    weights.erase(std::ranges::max_element(weights, {}, [](const auto& each) { return each.second; }));
  return losses;
}

bool votes(const View& view, uint32_t member) {
  return std::ranges::count(view.voters, member, &Voter::member) != 0 ||
         std::ranges::count(view.former_voters, member, &Voter::member) != 0;
}

}  // namespace tessera
