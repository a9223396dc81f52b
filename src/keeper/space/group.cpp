#include "keeper/space/group.h"

#include <map>

#include "format/directory.h"
#include "format/vote_only.h"

namespace tessera {
namespace {

using Servers = std::vector<const Group::Server*>;

bool is_wholly_draining(const Spec& spec, uint32_t group) {
  return std::ranges::all_of(
      spec.servers, [&](const ServerSpec& server) { return server.group != group || server.draining; });
}

bool takes_data(const Spec& spec, const ServerSpec& server, uint32_t group) {
  return server.group == group && !only_votes(server) &&
         (!server.draining || is_wholly_draining(spec, group));
}

bool is_usable_in(const View& view, const Member& member, uint32_t group) {
  const ServerSpec* server = member.up ? view.spec.find(member.address) : nullptr;
  return server != nullptr && takes_data(view.spec, *server, group);
}

// A server with fewer extents than this is the last choice for a copy. Enough servers always have that many
// to hold a shard's copies through one loss.
uint64_t least_extents_for_copies(const Group& group, uint32_t m) {
  std::vector<uint64_t> sizes;
  sizes.reserve(group.servers.size());
  for (const Group::Server& server : group.servers) sizes.push_back(server.extents);
  std::ranges::sort(sizes, std::greater());
  return sizes.empty() ? 0 : sizes[std::min<size_t>(m + 1, sizes.size() - 1)] / 2;
}

// Puts first the servers that share the homes, starting with this shard's. A server's seat follows from its
// place in the spec, so the loss or return of one moves no shard between the others.
Servers seat(const Group& group, uint32_t m, uint32_t homes, ptrdiff_t ordinal, const Servers& by_seniority) {
  Servers seats(std::min(std::max(homes, m + 1), group.places), nullptr);
  Servers spares;
  for (const Group::Server* server : by_seniority) {
    const Group::Server*& taken_by = seats[server->place % seats.size()];
    if (taken_by == nullptr) {
      taken_by = server;
    } else {
      spares.push_back(server);
    }
  }
  for (const Group::Server*& taken_by : seats) {
    if (taken_by != nullptr || spares.empty()) continue;
    taken_by = spares.front();
    spares.erase(spares.begin());
  }

  const auto sharing = std::min<ptrdiff_t>(homes, std::ssize(seats));
  std::ranges::rotate(seats, seats.begin() + (ordinal % sharing));
  // One home's shards have different standbys, so that no single server inherits them all.
  const auto standbys = std::span(seats).subspan(1);
  std::ranges::rotate(standbys, standbys.begin() + (ordinal / sharing % std::ssize(standbys)));
  std::erase(seats, nullptr);
  seats.insert(seats.end(), spares.begin(), spares.end());
  return seats;
}

}  // namespace

uint32_t working_group(const View& view) {
  const uint32_t wanted = view.spec.shard_groups[view.shard];
  const Member* home = view.copies.empty() ? nullptr : view.member(view.copies.front().member);
  const ServerSpec* server = home != nullptr ? view.spec.find(home->address) : nullptr;
  if (server == nullptr || server->group == wanted) return wanted;
  const auto usable = [&](uint32_t group) -> uint32_t {
    return std::ranges::count_if(view.members,
                                 [&](const Member& member) { return is_usable_in(view, member, group); });
  };
  return usable(wanted) >= std::min(view.geometry().least_servers(), usable(server->group)) ? wanted
                                                                                            : server->group;
}

bool is_eligible(const View& view, uint32_t member) {
  const Member* found = view.member(member);
  return found != nullptr && is_usable_in(view, *found, working_group(view));
}

uint32_t group_of_member(const View& view, uint32_t member) {
  return view.spec.find(view.member(member)->address)->group;
}

std::vector<uint32_t> members_of_other_groups(const View& view) {
  const uint32_t group = working_group(view);
  std::vector<uint32_t> members;
  for (const Member& member : view.members) {
    if (member.up && group_of_member(view, member.id) != group) members.push_back(member.id);
  }
  return members;
}

uint32_t k_for(const Geometry& geometry, size_t servers) {
  return static_cast<uint32_t>(std::clamp<size_t>(servers, geometry.m + 1, geometry.columns())) - geometry.m;
}

uint32_t columns_of_a_rack(const Geometry& geometry, std::span<const Group::Server> servers) {
  const uint32_t columns = columns_apart(geometry, servers, geometry.columns());
  uint32_t of_a_rack = 1;
  while (columns_apart(geometry, servers, of_a_rack) < columns) ++of_a_rack;
  return of_a_rack;
}

uint32_t columns_apart(const Geometry& geometry, std::span<const Group::Server> servers, uint32_t of_a_rack) {
  const uint32_t widest = k_for(geometry, servers.size()) + geometry.m;
  std::map<uint32_t, uint32_t> racks;
  for (const Group::Server& server : servers) racks[server.domain] += divide_up(widest, servers.size());
  uint32_t columns = 0;
  for (const auto& [domain, count] : racks) columns += std::min(count, of_a_rack);
  return std::min(columns, widest);
}

uint64_t extents_in(const Geometry& geometry, uint64_t region_bytes) {
  const uint64_t all = region_bytes / geometry.extent_bytes;
  return all - std::min(all, Directory(geometry).first_extent(geometry.extent_bytes, region_bytes));
}

Group group_of(const View& view) {
  const uint32_t number = working_group(view);
  Group group;
  std::map<std::string_view, uint32_t> domains;
  for (const ServerSpec& server : view.spec.servers) {
    if (server.group != number || only_votes(server)) continue;
    const uint32_t place = group.places++;
    if (!takes_data(view.spec, server, number)) {
      ++group.draining;
      continue;
    }
    const Member* member = view.member_at(server.address);
    if (member == nullptr || !member->up) {
      ++group.missing;
      continue;
    }
    group.servers.push_back({.member = member->id,
                             .domain = domains.emplace(member->failure_domain(), place).first->second,
                             .place = place,
                             .extents = extents_in(view.geometry(), member->region_bytes),
                             .slow = server.slow});
  }
  std::ranges::sort(group.servers, {}, [&](const Group::Server& server) {
    const Member& member = *view.member(server.member);
    return std::tie(member.joined_at_ms, member.address);
  });
  return group;
}

std::vector<uint32_t> rank_servers(const Group& group, uint32_t m, uint32_t homes, uint32_t ordinal) {
  const uint64_t least = least_extents_for_copies(group, m);
  Servers large;
  Servers small;
  for (const Group::Server& server : group.servers)
    (server.extents >= least && !server.slow ? large : small).push_back(&server);
  if (homes > 1 && group.places > 1) large = seat(group, m, homes, ordinal, large);
  large.insert(large.end(), small.begin(), small.end());

  // A second server of one rack comes after every server that has a rack to itself.
  std::vector<uint32_t> ranked;
  std::vector<uint32_t> crowded;
  std::vector<bool> in_use(group.places);
  for (const Group::Server* server : large) {
    (in_use[server->domain] ? crowded : ranked).push_back(server->member);
    in_use[server->domain] = true;
  }
  ranked.insert(ranked.end(), crowded.begin(), crowded.end());
  return ranked;
}

uint32_t count_homes(const Group& group, uint32_t m, uint32_t wanted, uint64_t extents_of_one_copy_each) {
  const uint64_t least = least_extents_for_copies(group, m);
  uint64_t smallest = ~uint64_t{0};
  for (const Group::Server& server : group.servers) {
    if (server.extents >= least) smallest = std::min(smallest, server.extents);
  }
  const uint64_t servers = divide_up((m + 1) * extents_of_one_copy_each, std::max<uint64_t>(smallest / 3, 1));
  return static_cast<uint32_t>(std::max<uint64_t>(wanted, servers > m + 1 ? servers : 1));
}

}  // namespace tessera
