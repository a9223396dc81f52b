#include "admin/room_check.h"

#include <climits>
#include <set>

#include "keeper/failover/election.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// The view that a shard would come to have under this spec. Without a status, every server counts as up.
View foresee(const Spec& spec, ShardId shard, const ClusterStatus* status) {
  View view{.shard = shard, .spec = spec};
  if (status != nullptr) view.index_slots = status->shards[shard].index_slots;
  for (const ServerSpec& server : spec.servers) {
    const ServerStatus* seen = status != nullptr ? status->find(server.address) : nullptr;
    const uint32_t id = ++view.last_member;
    view.members.push_back({.id = id,
                            .address = server.address,
                            .joined_at_ms = id,
                            .up = seen == nullptr || seen->reachable,
                            .region_bytes = seen != nullptr ? seen->region_bytes : server.memory_bytes,
                            .rack = seen != nullptr ? seen->rack : server.rack});
  }
  return view;
}

uint64_t storable_in(const View& view, uint64_t keys) {
  Tenants tenants = tenants_of(view, {});
  tenants.copy_extents = copy_extents_for(view, keys);
  return storable_bytes(view.geometry(), Room(view.geometry(), group_of(view), tenants).quota());
}

// How many racks the group of such a view could lose.
int racks_to_spare(View view) {
  const IsAlive up = [&](uint32_t member) { return view.is_up(member); };
  view.voters = elect_voters(view);
  return std::min(next_segment_can_lose(view, up),
                  view.voters.empty() ? INT_MAX : std::max(quorum_can_lose(view, up), 0));
}

std::string too_much(uint32_t group, uint64_t stored_bytes, uint64_t storable) {
  return "group " + std::to_string(group) + " would have room for " + std::to_string(storable / kMiB) +
         " MiB of each shard, and a shard would take " + std::to_string(divide_up(stored_bytes, kMiB)) +
         " MiB; add servers or delete data first";
}

bool loses_a_server(const Spec& before, const Spec& after, uint32_t group) {
  return std::ranges::any_of(before.servers, [&](const ServerSpec& server) {
    const ServerSpec* then = after.find(server.address);
    return server.group == group && !server.draining && (then == nullptr || then->draining);
  });
}

}  // namespace

std::optional<std::string> find_lack_of_room(const Spec& spec) {
  for (ShardId shard{}; shard < spec.geometry.shards; ++shard) {
    if (place_in_group(View{.spec = spec}, shard) > 0) continue;
    View view = foresee(spec, shard, nullptr);
    // Only memory is in question here.
    view.spec.geometry.max_segments = std::max(spec.geometry.max_segments, 64U);
    if (storable_in(view, 0) > 0) continue;
    // The least memory is searched for, by a sixteenth at a time.
    uint64_t least = kMiB;
    for (; storable_in(view, 0) == 0 && least < kAddressSpace; least = round_up(least + (least / 16), kMiB)) {
      for (Member& member : view.members) member.region_bytes = std::max(member.region_bytes, least);
    }
    return "the servers of group " + std::to_string(spec.shard_groups[shard]) +
           " have too little memory: this cluster needs " + std::to_string(least / kMiB) +
           " MiB on each server";
  }
  return std::nullopt;
}

std::optional<std::string> find_lack_of_room(const ClusterStatus& status, Spec changed) {
  assign_shards(changed);
  std::map<uint32_t, const ShardStatus*> largest;  // Of each group that the change makes tighter.
  for (const ShardStatus& shard : status.shards) {
    const uint32_t group = changed.shard_groups[shard.shard];
    if (group != shard.group || loses_a_server(status.spec, changed, group)) largest[group] = &shard;
  }
  for (auto& [group, chosen] : largest) {
    for (const ShardStatus& shard : status.shards) {
      if (changed.shard_groups[shard.shard] == group && shard.stored_bytes > chosen->stored_bytes)
        chosen = &shard;
    }
    const View view = foresee(changed, chosen->shard, &status);
    const size_t up = group_of(view).servers.size();
    if (up < changed.geometry.least_servers()) {
      return "group " + std::to_string(group) + " would have " + std::to_string(up) +
             " servers up, and its code needs " + std::to_string(changed.geometry.least_servers());
    }
    const uint64_t storable = storable_in(view, chosen->report.keys);
    if (chosen->stored_bytes >= storable) return too_much(group, chosen->stored_bytes, storable);
  }
  std::set<std::pair<uint32_t, uint32_t>> moves;  // From one group to another, or to the same.
  for (const ShardStatus& shard : status.shards) {
    const uint32_t group = changed.shard_groups[shard.shard];
    if (!largest.contains(group) || !moves.emplace(shard.group, group).second) continue;
    const int before = racks_to_spare(foresee(status.spec, shard.shard, &status));
    const int after = racks_to_spare(foresee(changed, shard.shard, &status));
    if (after >= before) continue;
    return "group " + std::to_string(group) + " would survive the loss of " + std::to_string(after) +
           " racks, and its data survives " + std::to_string(before) +
           " now; add servers in other racks first";
  }
  return std::nullopt;
}

std::optional<std::string> find_lack_of_room(const ClusterStatus& status, const DataSize& total) {
  const uint64_t shards = status.shards.size();
  std::set<uint32_t> groups;
  for (const ShardStatus& shard : status.shards) {
    if (!groups.insert(shard.group).second) continue;
    const uint64_t storable = storable_in(foresee(status.spec, shard.shard, &status), total.keys / shards);
    if (total.stored_bytes / shards > storable)
      return too_much(shard.group, total.stored_bytes / shards, storable);
  }
  return std::nullopt;
}

}  // namespace tessera
