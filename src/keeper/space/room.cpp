#include "keeper/space/room.h"

#include "format/layout.h"
#include "keeper/index/index_sizing.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// A segment each for fresh records, for the survivors of cleaning and for a rebuilt block.
constexpr uint64_t kWorkingSegments = 3;
constexpr uint64_t kLeastQuota = 3;

uint64_t less(uint64_t amount, uint64_t taken) { return amount - std::min(amount, taken); }

// The largest amount up to `limit` that `fits`, or 0. Any less must fit too.
uint64_t most_that(auto fits, uint64_t limit) {
  uint64_t amount = 0;
  for (uint64_t step = std::bit_floor(limit); step > 0; step /= 2)
    amount += amount + step <= limit && fits(amount + step) ? step : 0;
  return amount;
}

using Placement = std::vector<std::vector<uint32_t>>;  // For each shard, the members that hold its copies.

Placement place_copies(const Geometry& geometry, const Group& group, const Tenants& tenants) {
  Placement placement;
  for (const uint32_t ordinal : tenants.ordinals) {
    auto& members = placement.emplace_back(rank_servers(group, geometry.m, tenants.homes, ordinal));
    members.resize(std::min<size_t>(members.size(), geometry.m + 1));
  }
  return placement;
}

Room::Kept extents_of(const Placement& placement, const Tenants& tenants) {
  Room::Kept kept;
  for (const auto& members : placement) {
    for (const uint32_t member : members) kept[member] += tenants.copy_extents;
  }
  return kept;
}

// A shard holds on to its old copies until its new ones are complete.
Placement both(Placement placement, const Placement& other) {
  for (size_t shard = 0; shard < placement.size(); ++shard) {
    for (const uint32_t member : other[shard]) {
      if (std::ranges::count(placement[shard], member) == 0) placement[shard].push_back(member);
    }
  }
  return placement;
}

Group without(Group group, auto is_lost) {
  group.missing += std::erase_if(group.servers, is_lost);
  return group;
}

using Servers = std::span<const Group::Server>;

// The data columns of the segments that fit if each is as wide as these servers allow. A server takes one
// column of a segment at most, and a rack `of_a_rack`.
uint64_t data_columns_that_fit(const Geometry& geometry, Servers servers, uint32_t of_a_rack,
                               uint64_t most_segments) {
  const uint64_t columns = columns_apart(geometry, servers, of_a_rack);
  if (columns <= geometry.m) return 0;
  const uint64_t of_a_server = divide_up(columns, servers.size());
  for (uint64_t segments = most_segments;;) {
    std::map<uint32_t, uint64_t> racks;
    for (const Group::Server& server : servers)
      racks[server.domain] += std::min(server.extents, segments * of_a_server);
    uint64_t blocks = 0;
    for (const auto& [domain, count] : racks) blocks += std::min(count, segments * of_a_rack);
    if (blocks / columns >= segments) return segments * (columns - geometry.m);
    segments = blocks / columns;
  }
}

// Returns how many servers are left.
size_t drop_smallest_rack(std::vector<Group::Server>& servers) {
  std::map<uint32_t, uint64_t> racks;
  for (const Group::Server& server : servers) racks[server.domain] += server.extents;
  const auto smallest = std::ranges::min_element(racks, {}, [](const auto& rack) { return rack.second; });
  std::erase_if(servers, [&](const Group::Server& server) { return server.domain == smallest->first; });
  return servers.size();
}

// New segments become narrower once a small server or rack is full, so a group can hold as much as it would
// without those. This says how far a sum counts on that.
enum class Narrowing { kNone, kPastServers, kPastRacks };

uint64_t share_that_fits(const Geometry& geometry, const Group& group, const Tenants& tenants,
                         const Room::Kept& kept, Narrowing narrowing = Narrowing::kPastServers) {
  std::vector<Group::Server> servers = group.servers;
  std::ranges::sort(servers, std::greater(), &Group::Server::extents);
  std::vector<size_t> counts{servers.size()};
  for (size_t count = geometry.m + 1; count < servers.size(); ++count) {
    if (narrowing != Narrowing::kNone && servers[count].extents < servers[count - 1].extents)
      counts.push_back(count);
  }
  for (Group::Server& server : servers) {
    if (const auto found = kept.find(server.member); found != kept.end())
      server.extents = less(server.extents, found->second);
  }
  const uint32_t of_a_rack = columns_of_a_rack(geometry, servers);
  const uint64_t shards = std::max<uint64_t>(tenants.ordinals.size(), 1);
  uint64_t most = 0;
  // A group that can lose a rack must stay able to. In any other, the racks that are left take more columns.
  const auto try_with = [&](Servers some) {
    const uint32_t limit = of_a_rack <= geometry.m ? of_a_rack : columns_of_a_rack(geometry, some);
    most = std::max(most, data_columns_that_fit(geometry, some, limit, shards * geometry.max_segments));
  };
  for (const size_t count : counts) try_with(Servers(servers).first(count));
  while (narrowing == Narrowing::kPastRacks && drop_smallest_rack(servers) > geometry.m) try_with(servers);
  return most / geometry.k / shards;
}

}  // namespace

Tenants tenants_of(const View& view, const std::set<ShardId>& also_present) {
  Tenants tenants;
  const uint32_t group = working_group(view);
  for (ShardId shard{}; shard < view.geometry().shards; ++shard) {
    if (view.spec.shard_groups[shard] == group) tenants.ordinals.push_back(place_in_group(view, shard));
  }
  const size_t staying = tenants.ordinals.size();
  for (ShardId shard{}; shard < view.geometry().shards; ++shard) {
    if (view.spec.shard_groups[shard] != group && (shard == view.shard || also_present.contains(shard)))
      tenants.ordinals.push_back(tenants.ordinals.size());
  }
  tenants.leaving = tenants.ordinals.size() - staying;
  tenants.homes = count_homes(group_of(view), view.geometry().m, view.spec.tuning.homes,
                              tenants.ordinals.size() * CopyLayout(view).extents());
  return tenants;
}

Room::Room(const Geometry& geometry, const Group& group, const Tenants& tenants)
    : log_segments_(divide_up(geometry.log_bytes, geometry.segment_bytes())),
      k_(geometry.k),
      missing_(group.missing) {
  const Placement now = place_copies(geometry, group, tenants);
  bare_.kept = extents_of(now, tenants);
  fits_after_loss_ = bare_.fits = share_that_fits(geometry, group, tenants, bare_.kept);

  // A home that is to become a standby needs a second copy beside its live one, for a while.
  ready_.kept = bare_.kept;
  for (auto& [member, extents] : ready_.kept) extents += tenants.copy_extents;
  const auto allow_for = [&](const Placement& next) {
    for (const auto& [member, extents] : extents_of(both(now, next), tenants))
      ready_.kept[member] = std::max(ready_.kept[member], extents);
  };
  for (const Group::Server& lost : group.servers) {
    const auto in_its_rack = [&](const Group::Server& server) { return server.domain == lost.domain; };
    allow_for(place_copies(geometry, without(group, in_its_rack), tenants));
    const Group rest =
        without(group, [&](const Group::Server& server) { return server.member == lost.member; });
    const Placement next = place_copies(geometry, rest, tenants);
    allow_for(next);
    fits_after_loss_ =
        std::min(fits_after_loss_, share_that_fits(geometry, rest, tenants, extents_of(next, tenants)));
  }
  ready_.fits = share_that_fits(geometry, group, tenants, ready_.kept,
                                missing_ > 1 ? Narrowing::kPastRacks : Narrowing::kPastServers);
  // After m losses the copies can take nearly all of small servers. Rather than refuse every put, a shard
  // then has one segment's worth, if narrow segments can hold that and as much again to clean in.
  if (missing_ >= std::max(geometry.m, 2U) &&
      share_that_fits(geometry, group, tenants, bare_.kept, Narrowing::kPastRacks) >= 2)
    least_quota_ = 1;
  fits_at_full_width_ = share_that_fits(geometry, group, tenants, bare_.kept, Narrowing::kNone);

  // The copies of a slow server go where they would after its loss, and take no room from the data.
  if (std::ranges::any_of(group.servers, &Group::Server::slow)) {
    Group fast = group;
    for (Group::Server& server : fast.servers) server.slow = false;
    fits_meanwhile_ = std::min(bare_.fits, Room(geometry, fast, tenants).share());
    return;
  }
  // A drain takes its server's room at once, and the shards that it sends away give theirs back slowly. Until
  // then it spends the room that was kept for a loss, but no more than the others will have in the end.
  if (group.draining == 0 || tenants.leaving == 0 || tenants.leaving == tenants.ordinals.size()) return;
  Tenants staying = tenants;
  staying.ordinals.resize(staying.ordinals.size() - std::exchange(staying.leaving, 0));
  fits_meanwhile_ = std::min(bare_.fits, Room(geometry, group, staying).share());
}

// On the smallest servers a full log is most of a shard's share. Puts are refused before the log has
// overfilled the shard, so the reserve for it gives way there.
uint64_t Room::reserve(uint64_t fits) const {
  return std::min(log_segments_ + kWorkingSegments, std::max(less(fits, kLeastQuota), kWorkingSegments + 1));
}

// A loss spends the room that was kept for it.
uint64_t Room::share() const {
  return missing_ == 0 ? std::max(std::min(ready_.fits, fits_after_loss_), fits_meanwhile_) : bare_.fits;
}

uint64_t Room::quota_of(uint64_t fits, uint64_t further_columns) const {
  if (missing_ <= 1) return less(fits, reserve(fits));
  // No room was kept for further losses, so the shard goes on with whatever there is. The reserve gives way
  // too: a log that cannot be folded only waits.
  return less(fits + (further_columns / k_),
              std::clamp<uint64_t>(fits / 2, 2, log_segments_ + kWorkingSegments));
}

uint64_t Room::quota(uint64_t further_columns) const {
  const uint64_t fits = missing_ <= 1 ? share() : std::max(bare_.fits, ready_.fits);
  return std::max(quota_of(fits, further_columns), least_quota_);
}

uint64_t Room::quota_for_moves() const { return quota_of(std::min(share(), fits_at_full_width_), 0); }

uint64_t Room::quota_if_ready() const { return less(ready_.fits, reserve(ready_.fits)); }

uint64_t Room::lendable() const {
  return missing_ <= 1 && quota() > 0 ? reserve(share()) - kWorkingSegments : 0;
}

// The last twentieth is left to garbage: cleaning cannot get below that at a useful speed.
uint64_t storable_bytes(const Geometry& geometry, uint64_t quota) {
  return quota * geometry.segment_bytes() / 20 * 19;
}

uint64_t copy_extents_for(const View& view, uint64_t keys) {
  const CopyLayout now(view);
  const uint64_t soon = keys_soon(keys);
  if (soon <= most_keys(view)) return now.extents();
  // A rehash needs the new index beside the old one, which is at least a sixteenth smaller.
  const CopyLayout larger(view.geometry(), slots_for(view, soon));
  const CopyLayout smaller(view.geometry(), std::max(view.slots(), larger.slots() / 16 * 15));
  return larger.extents() + smaller.extents() - smaller.extents_before_index();
}

uint64_t usable_bytes(const DataSize& contents, const std::function<uint64_t(uint64_t)>& storable) {
  const auto real = [](uint64_t number) { return static_cast<double>(number); };
  const uint64_t now = storable(contents.keys);
  if (contents.stored_bytes >= now) {
    // Fewer keys may need no room for a rehash, and so have more for their records.
    const auto fits = [&](uint64_t live) {
      const double share = real(live) / real(contents.live_bytes);
      return real(contents.stored_bytes) * share <=
             real(storable(static_cast<uint64_t>(real(contents.keys) * share)));
    };
    return most_that(fits, contents.live_bytes);
  }
  // The first few keys say little about the rest, so they are averaged with bytes that have no overhead.
  const double sample = real(contents.live_bytes) + (real(now) / 256);
  const double stored_for_a_byte = (real(contents.stored_bytes) + (real(now) / 256)) / sample;
  const double keys_for_a_byte = real(contents.keys) / sample;
  const auto fits = [&](uint64_t more) {
    return real(contents.stored_bytes) + (real(more) * stored_for_a_byte) <=
           real(storable(contents.keys + static_cast<uint64_t>(real(more) * keys_for_a_byte)));
  };
  return contents.live_bytes + most_that(fits, now);
}

}  // namespace tessera
