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

// A better rack may only be down or full. A move then waits for it.
bool keep_protection(const View& view, std::span<const uint32_t> sites) {
  const int now = index_can_lose(view, [&](uint32_t member) { return view.is_up(member); });
  const int after = static_cast<int>(count_domains(view, sites)) - 1;
  return after >= std::min(static_cast<int>(view.geometry().m), now) || after >= planned_can_lose(view);
}

// The best `count` sites that a move can reach with the room that there is, or none. A move towards others
// would stop half-way. So a home that is to be a standby, and has no room for a second copy, lets another
// server stand in until its first one has gone.
std::vector<uint32_t> sites_in_reach(const View& view, std::vector<uint32_t> ranked, size_t count,
                                     const HasRoom& has_room) {
  const uint32_t home = view.copies.front().member;
  const auto is_standby = [&](uint32_t member) {
    return has_copy_on(std::span(view.copies).subspan(1), member);
  };
  const auto can_stand_by = [&](uint32_t member) {
    return is_standby(member) || has_room(member) || TESSERA_MUTANT(move_without_room);
  };
  const auto can_be_home = [&](uint32_t member) { return member == home || can_stand_by(member); };
  const auto best = std::span(ranked).first(count);
  if (can_be_home(best.front()) && std::ranges::all_of(best.subspan(1), can_stand_by))
    return keep_protection(view, best) ? std::vector(best.begin(), best.end()) : std::vector<uint32_t>();

  // Nothing moves to a second choice if it can stay.
  for (const Copy& standby : std::span(view.copies).subspan(1))
    ranked.insert(ranked.begin() + static_cast<ptrdiff_t>(count), standby.member);
  std::erase_if(ranked, [&](uint32_t member) { return !is_eligible(view, member); });
  std::vector<uint32_t> homes = ranked;
  if (is_eligible(view, home)) homes.insert(homes.begin() + 1, home);
  for (const uint32_t first : homes) {
    std::vector<uint32_t> sites{first};
    for (const bool apart : {true, false}) {
      for (const uint32_t member : ranked) {
        if (sites.size() == count || !can_stand_by(member) || std::ranges::count(sites, member) != 0)
          continue;
        sites.push_back(member);
        if (apart && count_domains(view, sites) < sites.size()) sites.pop_back();
      }
    }
    if (can_be_home(first) && sites.size() == count && keep_protection(view, sites)) return sites;
  }
  return {};
}

}  // namespace

bool is_stranded(const View& view) {
  if (awaits_a_readable_log(view)) return true;
  return !view.copies.empty() &&
         index_can_lose(view, [&](uint32_t member) { return view.is_up(member); }) < 0;
}

std::optional<Change> plan_to_make_way(const View& view, uint32_t site, const HasRoom& has_room) {
  const auto is_sound = [&](const Copy& copy) { return copy.complete && view.is_up(copy.member); };
  if (!view.active || view.copies.size() < 2 || !view.retired.empty() ||
      !std::ranges::all_of(view.copies, is_sound) || view.copies.front().member == site ||
      !is_eligible(view, site) || !(has_copy_on(view.copies, site) || has_room(site)))
    return std::nullopt;
  std::vector<uint32_t> sites{view.copies.front().member, site};
  for (const Copy& copy : view.copies) {
    if (sites.size() <= view.geometry().m && std::ranges::count(sites, copy.member) == 0)
      sites.push_back(copy.member);
  }
  auto change = keep_protection(view, sites) ? plan_move(view, std::move(sites)) : std::nullopt;
  if (change) change->can_wait = false;
  return change;
}

std::optional<Change> plan_change(const View& view, uint32_t homes, bool new_home, bool has_lapsed,
                                  const HasRoom& has_room) {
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
  const size_t count = std::min<size_t>(ranked.size(), view.geometry().m + 1);
  const auto takes_data = [&](uint32_t member) { return is_eligible(view, member); };
  if (!settled || count < 2 || !std::ranges::all_of(std::span(ranked).first(count), takes_data))
    return std::nullopt;
  std::vector<uint32_t> sites = sites_in_reach(view, std::move(ranked), count, has_room);
  return sites.empty() ? std::nullopt : plan_move(view, std::move(sites));
}

}  // namespace tessera
