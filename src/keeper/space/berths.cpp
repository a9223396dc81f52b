#include "keeper/space/berths.h"

#include <map>
#include <numeric>

#include "base/check.h"
#include "format/layout.h"

namespace tessera {
namespace {

using Servers = std::vector<const Group::Server*>;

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
  // The next seats inherit the homes of an empty one, so its copies are made up for from the other end.
  const auto others = seats.begin() + std::min<ptrdiff_t>(m + 1, std::ssize(seats));
  if (std::count(seats.begin(), others, nullptr) != 0) std::reverse(others, seats.end());
  std::erase(seats, nullptr);
  seats.insert(seats.end(), spares.begin(), spares.end());
  return seats;
}

// The berths that so many servers need for one to be free, if each other shard has `copies` on them.
uint32_t berths_among(int servers, uint32_t copies, uint32_t shards) {
  return servers <= 0 ? shards : std::min(shards, ((shards - 1) * copies / servers) + 1);
}

// A copy that makes up for a lost one must not take the berth of one that is in its place.
std::vector<uint32_t> spared_shards_first(const Geometry& geometry, Group group, uint32_t shards,
                                          uint32_t homes) {
  std::ranges::copy_if(group.listed, std::back_inserter(group.servers),
                       [](const Group::Server& server) { return server.member == 0; });
  std::vector<uint32_t> spared;
  std::vector<uint32_t> hit;
  for (uint32_t ordinal = 0; ordinal < shards; ++ordinal) {
    auto ranked =
        group.missing > 0 ? rank_servers(group, geometry.m, homes, ordinal) : std::vector<uint32_t>();
    ranked.resize(std::min<size_t>(ranked.size(), geometry.m + 1));
    (std::ranges::count(ranked, 0U) == 0 ? spared : hit).push_back(ordinal);
  }
  spared.insert(spared.end(), hit.begin(), hit.end());
  return spared;
}

}  // namespace

uint32_t berths_for(const Geometry& geometry, const Group& group, uint32_t shards) {
  std::map<uint32_t, int> by_domain;
  for (const Group::Server& server : group.listed) {
    if (server.has_berths) ++by_domain[server.domain];
  }
  if (by_domain.empty()) return shards;
  std::vector<int> racks;
  racks.reserve(by_domain.size());
  for (const auto& [domain, servers] : by_domain) racks.push_back(servers);
  std::ranges::sort(racks, std::greater());
  const auto beside_largest = [&](size_t count) {
    return std::accumulate(racks.begin() + static_cast<ptrdiff_t>(count), racks.end(), 0);
  };
  const uint32_t m = geometry.m;
  const auto most_racks = std::min<uint32_t>(m, racks.size() - 1);

  // After all the losses that the data survives, a second copy needs any server but that of the first.
  const uint32_t lost_racks = m + 1 - std::min(columns_of_a_rack(geometry, group.listed), m);
  const int left = std::min<int>(beside_largest(0) - static_cast<int>(m),
                                 beside_largest(std::min(lost_racks, most_racks)));
  // After the loss of one server, a copy needs a rack that has none of the others.
  const auto in_those_racks = racks.size() > m ? std::min<uint32_t>(m + 1, racks.size() - m) : m + 1;
  return std::max(berths_among(left - 1, m + 1, shards),
                  berths_among(beside_largest(most_racks) - 1, in_those_racks, shards));
}

std::vector<uint32_t> rank_servers(const Group& group, uint32_t m, uint32_t homes, uint32_t ordinal) {
  Servers large;
  Servers small;
  for (const Group::Server& server : group.servers)
    (server.has_berths && !server.slow ? large : small).push_back(&server);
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

std::vector<std::vector<uint32_t>> place_copies(const Geometry& geometry, const Group& group, uint32_t shards,
                                                uint32_t homes) {
  const uint32_t copies = geometry.m + 1;
  const uint32_t even_share =
      homes < group.listed.size() ? divide_up(shards * copies, std::max(homes, copies)) : 0;
  const uint32_t most = std::max(berths_for(geometry, group, shards), even_share);
  std::map<uint32_t, const Group::Server*> servers;
  for (const Group::Server& server : group.servers) servers[server.member] = &server;

  std::vector<std::vector<uint32_t>> placement;
  placement.reserve(shards);
  for (uint32_t ordinal = 0; ordinal < shards; ++ordinal)
    placement.push_back(rank_servers(group, geometry.m, homes, ordinal));
  const std::vector<uint32_t> order = spared_shards_first(geometry, group, shards, homes);
  // All the homes first, so that no standby takes the place of one.
  std::map<uint32_t, uint32_t> held;
  const auto placed = std::min<ptrdiff_t>(copies, std::ssize(servers));
  for (ptrdiff_t copy = 0; copy < placed; ++copy) {
    for (const uint32_t ordinal : order) {
      std::vector<uint32_t>& ranked = placement[ordinal];
      const auto next = ranked.begin() + copy;
      const auto cost = [&](uint32_t member) {
        const Group::Server& server = *servers.at(member);
        const auto is_in_its_rack = [&](uint32_t other) {
          return servers.at(other)->domain == server.domain;
        };
        return std::tuple(std::any_of(ranked.begin(), next, is_in_its_rack),
                          !server.has_berths || server.slow, std::max(held[member] + 1, most));
      };
      // Nearly always, nothing can beat the first.
      const auto best = cost(*next) == std::tuple(false, false, most)
                            ? next
                            : std::ranges::min_element(next, ranked.end(), {}, cost);
      ++held[*best];
      std::rotate(next, best, best + 1);
    }
  }
  for (std::vector<uint32_t>& ranked : placement) ranked.resize(placed);
  return placement;
}

std::vector<uint32_t> overloaded_homes(const Geometry& geometry, const Group& group, uint32_t shards,
                                       uint32_t homes) {
  std::vector<uint32_t> heirs;
  if (group.missing == 0 || group.servers.empty()) return heirs;
  const uint64_t share = divide_up(shards, std::min<uint64_t>(homes, group.listed.size()));
  std::map<uint32_t, uint32_t> held;
  for (const std::vector<uint32_t>& copies : place_copies(geometry, group, shards, homes)) {
    if (held[copies.front()]++ == share) heirs.push_back(copies.front());
  }
  return heirs;
}

uint32_t count_homes(const Geometry& geometry, const Group& group, uint32_t shards, uint32_t wanted) {
  constexpr uint64_t kLeastUsualLog = 32 * kMiB;  // See plan_geometry().
  uint64_t smallest = ~uint64_t{0};
  for (const Group::Server& server : group.listed) {
    if (server.has_berths) smallest = std::min(smallest, server.extents);
  }
  const uint64_t copy = CopyLayout(geometry, geometry.first_index_slots).extents();
  const uint64_t usual_log =
      std::max(kLeastUsualLog / geometry.extent_bytes, smallest / 8 / std::max(shards, 1U));
  const uint64_t log = geometry.log_bytes / geometry.extent_bytes;
  const uint64_t counted = std::max(copy - (log - std::min(log, usual_log)), divide_up(copy, 2));
  const uint64_t servers =
      divide_up(counted * shards * (geometry.m + 1), std::max<uint64_t>(smallest / 3, 1));
  return static_cast<uint32_t>(std::max<uint64_t>(wanted, servers > geometry.m + 1 ? servers : 1));
}

}  // namespace tessera
