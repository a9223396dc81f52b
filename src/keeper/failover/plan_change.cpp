#include "keeper/failover/failover.h"
#include "keeper/repair/losses.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

bool has_copy_on(std::span<const Copy> copies, uint32_t member) {
  return std::ranges::find(copies, member, &Copy::member) != copies.end();
}

template <class Places, class ToMember = std::identity>
size_t count_domains(const View& view, const Places& places, ToMember to_member = {}) {
  std::set<std::string_view> domains;
  for (const auto& place : places)
    domains.insert(view.member(std::invoke(to_member, place))->failure_domain());
  return domains.size();
}

// Each group may lose m servers, so some one group must have copies on m + 1. Returns the servers that count
// towards that: all of them if one has, or else those of the working group, which takes the new copies.
std::set<uint32_t> servers_that_count(const View& view, const std::set<uint32_t>& servers) {
  std::map<uint32_t, std::set<uint32_t>> by_group;
  for (const uint32_t member : servers) by_group[group_of_member(view, member)].insert(member);
  const auto is_enough = [&](const auto& group) { return group.second.size() > view.geometry().m; };
  if (std::ranges::any_of(by_group, is_enough) || TESSERA_MUTANT(copies_across_groups)) return servers;
  return by_group[working_group(view)];
}

std::optional<Change> plan_recovery(const View& view, const std::vector<uint32_t>& ranked, bool has_lapsed) {
  std::vector<Copy> up;
  std::ranges::copy_if(view.copies, std::back_inserter(up),
                       [&](const Copy& copy) { return view.is_up(copy.member); });
  const size_t wanted = view.geometry().m + 1;

  Change change{.forced = has_lapsed || !view.active || up.size() < view.copies.size()};
  // All that a retired copy's index lacks is in the others' log, as a record or in a fold note.
  if (!up.empty() && std::ranges::none_of(up, &Copy::complete))
    up.push_back(
        *std::ranges::find_if(view.retired, [&](const Copy& copy) { return view.is_up(copy.member); }));
  std::set<uint32_t> servers;
  for (const Copy& copy : up) servers.insert(copy.member);
  std::ranges::copy_if(ranked, std::back_inserter(change.replicas),
                       [&](uint32_t member) { return !servers.contains(member); });
  // The ranking knows nothing of the copies that are left, whose racks must come last.
  const std::set<uint32_t> counted = servers_that_count(view, servers);
  std::set<std::string> domains;
  for (const uint32_t member : counted) domains.insert(view.member(member)->failure_domain());
  const size_t kept_domains = domains.size();
  std::vector<uint32_t> apart;
  std::vector<uint32_t> rest;
  for (const uint32_t member : change.replicas) {
    const bool alone =
        is_eligible(view, member) && domains.insert(view.member(member)->failure_domain()).second;
    (alone ? apart : rest).push_back(member);
  }
  const auto to_fill = [&](size_t had, size_t candidates) {
    return std::min(wanted - std::min(wanted, had), candidates);
  };
  const size_t eligible =
      std::ranges::count_if(change.replicas, [&](uint32_t member) { return is_eligible(view, member); });
  change.wanted =
      std::max({to_fill(servers.size(), change.replicas.size()), to_fill(counted.size(), eligible),
                change.forced ? to_fill(kept_domains, apart.size()) : 0});
  change.replicas = std::move(apart);
  change.replicas.insert(change.replicas.end(), rest.begin(), rest.end());
  if (!change.forced && change.wanted == 0) return std::nullopt;
  if (up.empty()) return change;

  // The home is first, and stays if it can.
  const auto heir = std::ranges::find(up, true, &Copy::complete);
  change.home = *heir;
  up.erase(heir);
  change.standbys = std::move(up);
  return change;
}

// Protection never drops: first the wanted standbys are added and completed, and then the rest go.
std::optional<Change> plan_move(const View& view, std::vector<uint32_t> replicas) {
  const Copy& home = view.copies.front();
  const auto standbys = std::span(view.copies).subspan(1);
  const bool home_stays = home.member == replicas.front();
  const bool adds_a_rack = count_domains(view, replicas) > count_domains(view, view.copies, &Copy::member);
  // A live index is never a checkpoint. If its server is to be a standby, it needs a new copy.
  if (home_stays) replicas.erase(replicas.begin());

  Change change{.home = home, .standbys = {standbys.begin(), standbys.end()}, .can_wait = !adds_a_rack};
  std::ranges::copy_if(replicas, std::back_inserter(change.replicas),
                       [&](uint32_t member) { return !has_copy_on(standbys, member); });
  change.wanted = change.replicas.size();
  if (change.wanted > 0) return change;
  if (home_stays && standbys.size() == replicas.size()) return std::nullopt;

  change.standbys.clear();
  for (const uint32_t member : replicas)
    change.standbys.push_back(*std::ranges::find(standbys, member, &Copy::member));
  if (!home_stays) {
    change.home = change.standbys.front();
    change.standbys.erase(change.standbys.begin());
  }
  return change;
}

}  // namespace

bool is_stranded(const View& view) {
  if (awaits_a_readable_log(view)) return true;
  return !view.copies.empty() &&
         index_can_lose(view, [&](uint32_t member) { return view.is_up(member); }) < 0;
}

std::optional<Change> plan_change(const View& view, uint32_t homes, bool new_home, bool has_lapsed) {
  if (is_stranded(view)) return std::nullopt;
  std::vector<uint32_t> ranked = rank_sites(view, view.shard, homes);
  if (auto change = plan_recovery(view, ranked, has_lapsed)) return change;

  const bool settled = std::ranges::all_of(view.copies, &Copy::complete) && view.retired.empty();
  // As if the home had been lost, since only for that is room kept. Its copy is retired meanwhile.
  if (new_home && settled && view.copies.size() > 1) {
    View rest = view;
    rest.copies.erase(rest.copies.begin());
    return plan_recovery(rest, ranked, false)
        .value_or(
            Change{.home = rest.copies.front(), .standbys = {rest.copies.begin() + 1, rest.copies.end()}});
  }
  ranked.resize(std::min<size_t>(ranked.size(), view.geometry().m + 1));
  const bool placeable = ranked.size() >= 2 && std::ranges::all_of(ranked, [&](uint32_t member) {
                           return is_eligible(view, member);
                         });
  // A better rack may only be down. The move then waits for it.
  const int after = static_cast<int>(count_domains(view, ranked)) - 1;
  if (after < std::min(static_cast<int>(view.geometry().m),
                       index_can_lose(
                           view, [&](uint32_t member) { return view.is_up(member); })) &&
      after < planned_can_lose(view))
    return std::nullopt;
  return settled && placeable ? plan_move(view, std::move(ranked)) : std::nullopt;
}

}  // namespace tessera
