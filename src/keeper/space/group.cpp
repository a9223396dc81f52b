#include "keeper/space/group.h"

#include <map>
#include <set>

#include "format/directory.h"
#include "format/vote_only.h"

namespace tessera {
namespace {

bool takes_data(const Spec& spec, const ServerSpec& server, uint32_t group) {
  return server.group == group && !only_votes(server) &&
         (!server.draining || is_wholly_draining(spec, group));
}

bool is_usable_in(const View& view, const Member& member, uint32_t group) {
  const ServerSpec* server = member.up ? view.spec.find(member.address) : nullptr;
  return server != nullptr && takes_data(view.spec, *server, group);
}

// A server with fewer extents than this has no berths. Enough servers always have that many to hold a shard's
// copies through one loss, and in different racks.
uint64_t least_extents_for_berths(std::vector<Group::Server> servers, uint32_t m) {
  std::ranges::sort(servers, std::greater(), &Group::Server::extents);
  uint64_t least = servers.empty() ? 0 : servers[std::min<size_t>(m + 1, servers.size() - 1)].extents / 2;
  std::set<uint32_t> domains;
  for (const Group::Server& server : servers) {
    if (domains.size() <= m && domains.insert(server.domain).second) least = std::min(least, server.extents);
  }
  return least;
}

}  // namespace

bool is_wholly_draining(const Spec& spec, uint32_t group) {
  return std::ranges::all_of(
      spec.servers, [&](const ServerSpec& server) { return server.group != group || server.draining; });
}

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

bool is_eligible(const View& view, uint32_t member) { return is_eligible(view, member, working_group(view)); }

bool is_eligible(const View& view, uint32_t member, uint32_t working_group) {
  const Member* found = view.member(member);
  return found != nullptr && is_usable_in(view, *found, working_group);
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
    const Member* member = view.member_at(server.address);
    const bool up = member != nullptr && member->up;
    const bool is_replaced = !up && server.memory_bytes == 0;
    if (!takes_data(view.spec, server, number) || is_replaced) continue;
    const std::string& rack = server.rack.empty() ? server.address : server.rack;
    group.listed.push_back(
        {.member = up ? member->id : 0,
         .domain = domains.emplace(member != nullptr ? member->failure_domain() : rack, place).first->second,
         .place = place,
         .name = checksum(server.address),
         .extents =
             extents_in(view.geometry(), member != nullptr ? member->region_bytes : server.memory_bytes),
         .slow = server.slow});
  }
  const uint64_t least = least_extents_for_berths(group.listed, view.geometry().m);
  for (Group::Server& server : group.listed) {
    server.has_berths = server.extents >= least;
    if (server.member != 0) group.servers.push_back(server);
  }
  group.missing = group.listed.size() - group.servers.size();
  std::ranges::sort(group.servers, {}, [&](const Group::Server& server) {
    const Member& member = *view.member(server.member);
    return std::tie(member.joined_at_ms, member.address);
  });
  return group;
}

}  // namespace tessera
