#include "admin/room_check.h"

#include <array>
#include <climits>
#include <ranges>
#include <set>

#include "format/vote_only.h"
#include "keeper/failover/election.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// The view that a shard would come to have under this spec. Without a status, every server counts as up.
View foresee(const Spec& spec, ShardId shard, const ClusterStatus* status) {
  View view{.shard = shard, .spec = spec};
  const auto shards = static_cast<uint32_t>(status != nullptr ? status->shards.size() : spec.shards());
  view.splits = static_cast<uint8_t>(HashSlice::among(spec.geometry.shards, shards, shard).splits);
  for (const ServerSpec& server : spec.servers) {
    const ServerStatus* seen = status != nullptr ? status->find(server.address) : nullptr;
    const bool is_replaced = server.memory_bytes == 0 && seen != nullptr && !seen->reachable;
    if (is_replaced) continue;
    view.members.push_back(
        {.id = ++view.last_member,
         .address = server.address,
         .up = seen == nullptr || seen->reachable,
         .region_bytes = seen != nullptr && seen->reachable ? seen->region_bytes : server.memory_bytes,
         .rack = seen != nullptr ? seen->rack : server.rack});
  }
  return view;
}

// Once the servers that are down have returned.
View with_all_up(View view) {
  for (Member& member : view.members) member.up = true;
  return view;
}

// What waits in the log may all be new.
uint64_t bytes_of(const ShardStatus& shard) { return shard.stored_bytes + shard.report.log_bytes; }

bool has_no_room(const View& view) { return Room(view).capacity(copy_size_for(view, 0)).columns == 0; }

// How many racks the data of such a view would outlast.
int racks_that_data_survives(View view) {
  return next_segment_can_lose(view, [&](uint32_t member) { return view.is_up(member); });
}

// How many the group could lose, and go on serving.
int racks_to_spare(View view) {
  const IsAlive up = [&](uint32_t member) { return view.is_up(member); };
  view.voters = elect_voters(view);
  return std::min({racks_that_data_survives(view), std::max(service_can_lose(view, up), 0),
                   view.voters.empty() ? INT_MAX : std::max(quorum_can_lose(view, up), 0)});
}

// Each counts by itself, since a group that a rack's loss would stop may have data that outlasts it.
constexpr std::array kMeasures{racks_to_spare, racks_that_data_survives};

// How a shard is less safe under one view than under another, if so.
std::optional<std::string> find_lost_rack(const View& before, const View& after) {
  for (const auto measure : kMeasures) {
    if (measure(after) >= measure(before)) continue;
    return "group " + std::to_string(working_group(after)) + " would survive the loss of " +
           std::to_string(measure(after)) + " racks, and its data survives " +
           std::to_string(measure(before));
  }
  return std::nullopt;
}

// Keepers hold a drain back only for a rack that may return. Once that is removed they would finish it.
std::optional<std::string> find_weakening_drain(const ClusterStatus& status, const Spec& changed) {
  Spec undrained = changed;
  std::string addresses;
  for (ServerSpec& server : undrained.servers) {
    const ServerStatus* seen = status.find(server.address);
    // One that was not draining when the status was read may have been given data since.
    if (!is_leaving(server) || seen == nullptr || !seen->reachable || (seen->draining && !seen->holds_data))
      continue;
    set_leaving(server, false);
    addresses += " " + server.address;
  }
  if (addresses.empty()) return std::nullopt;
  assign_shards(undrained);
  for (const ShardStatus& shard : status.shards) {
    const auto under = [&](const Spec& spec) { return with_all_up(foresee(spec, shard.shard, &status)); };
    const auto loss = find_lost_rack(under(undrained), under(changed));
    if (loss && find_lost_rack(under(status.spec), under(changed)))
      return "a drain is under way, after which " + *loss +
             "; add servers in other racks first, or run `tessera drain --undo" + addresses + "`";
  }
  return std::nullopt;
}

// Whether a server of the group takes data or votes under one spec, and not under the other.
bool loses_a_server(const Spec& before, const Spec& after, uint32_t group) {
  return std::ranges::any_of(before.servers, [&](const ServerSpec& server) {
    const ServerSpec* then = after.find(server.address);
    return server.group == group && !is_leaving(server) && (then == nullptr || is_leaving(*then));
  });
}

}  // namespace

std::optional<std::string> find_lack_of_room(const Spec& spec) {
  for (ShardId shard{}; shard < spec.geometry.shards; ++shard) {
    if (place_in_group(View{.spec = spec}, shard) > 0) continue;
    View view = foresee(spec, shard, nullptr);
    // Only memory is in question here.
    view.spec.geometry.max_segments = std::max(spec.geometry.max_segments, 64U);
    if (!has_no_room(view)) continue;
    // The least memory is searched for, by a sixteenth at a time.
    uint64_t least = kMiB;
    for (; has_no_room(view) && least < kAddressSpace; least = round_up(least + (least / 16), kMiB)) {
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
  // The largest of the shards that would go from one group to another, or stay in it.
  std::map<std::pair<uint32_t, uint32_t>, const ShardStatus*> largest;
  for (const ShardStatus& shard : status.shards) {
    const ShardStatus*& chosen = largest[{shard.group, changed.shard_groups[shard.shard]}];
    if (chosen == nullptr || bytes_of(shard) > bytes_of(*chosen)) chosen = &shard;
  }
  for (const auto& [groups, shard] : largest) {
    View view = foresee(changed, shard->shard, &status);
    // Such a group takes shards in only once its servers are back, and one more server can only help it.
    if (group_of(view).servers.size() < changed.geometry.least_servers()) {
      if (groups.first == groups.second) continue;
      view = with_all_up(std::move(view));
    }
    const View before = foresee(status.spec, shard->shard, &status);
    // Shards that leave take room until they have gone, and the others must go on taking puts meanwhile.
    std::set<ShardId> present;
    for (const ShardStatus& each : status.shards) {
      if (each.group == groups.second) present.insert(each.shard);
    }
    const bool moves_blocks =
        groups.first == groups.second && group_of(view).servers.size() < group_of(before).servers.size();
    const CopySize size = copy_size_for(view, shard->report.keys);
    const Room now(before);
    const Room then(view);
    for (const auto& [had, left] :
         {std::pair(now.capacity(size), then.capacity(size)),
          {now.for_now(size), Room(view, present).for_now(size)},
          {now.for_moves(size), moves_blocks ? then.for_moves(size) : now.for_moves(size)}}) {
      const uint64_t storable = storable_bytes(changed.geometry, left.columns);
      if (bytes_of(*shard) < storable || left.columns >= had.columns) continue;
      return "group " + std::to_string(groups.second) + " would have room for " +
             std::to_string(storable / kMiB) + " MiB of each shard, and a shard would take " +
             std::to_string(divide_up(bytes_of(*shard), kMiB)) + " MiB" +
             (shard->stored_bytes < storable ? " if all in its log is new; let that be folded, or" : ";") +
             " add servers, evenly over its racks, or delete data first";
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_lack_of_room_to_split(const ClusterStatus& status, const Spec& changed) {
  for (const ShardStatus& shard : status.shards) {
    View view = with_all_up(foresee(changed, shard.shard, &status));
    const uint32_t halvings = changed.splits() - view.splits;
    view.splits += halvings;
    const Quota quota = Room(view).capacity(copy_size_for(view, shard.report.keys >> halvings));
    const uint64_t storable = storable_bytes(changed.geometry, quota.columns);
    if (bytes_of(shard) >> halvings < storable) continue;
    return "each shard has a log and a reserve, so group " + std::to_string(shard.group) +
           " would have room for " + std::to_string(storable / kMiB) + " MiB of each, and one would take " +
           std::to_string(divide_up(bytes_of(shard) >> halvings, kMiB)) + " MiB; add servers or groups first";
  }
  return std::nullopt;
}

std::optional<std::string> find_excess_for_upgrade(const ClusterStatus& status) {
  for (const View& view : status.views) {
    const ShardStatus& shard = status.shards[view.shard];
    if (view.copies.empty() || view.level() > kOldestLevel || shard.report.counted == 0) continue;
    const Quota quota = Room(view).capacity(copy_size_for(view, shard.report.keys));
    const uint64_t storable = storable_bytes(view.geometry(), quota.columns);
    if (shard.stored_bytes < storable) continue;
    return "keepers of this release refuse puts at " + std::to_string(storable / kMiB) + " MiB of shard " +
           std::to_string(view.shard) + ", which has " + std::to_string(divide_up(shard.stored_bytes, kMiB)) +
           " MiB; add servers to group " + std::to_string(shard.group) + ", or delete data";
  }
  return std::nullopt;
}

std::optional<std::string> find_too_few_homes(const ClusterStatus& status, Spec changed) {
  for (const ShardStatus& shard : status.shards) {
    const View view = foresee(changed, shard.shard, &status);
    const CopySize size = copy_size_for(view, with_margin(shard.report.keys));
    if (shard.stored_bytes >= Room(view).outgrows_homes_at(size, changed.tuning.homes))
      return "group " + std::to_string(shard.group) +
             " is too full for so few homes, and its keepers would raise the number again";
  }
  return std::nullopt;
}

std::optional<std::string> find_lasting_weakness(const ClusterStatus& status, Spec changed) {
  assign_shards(changed);
  for (const auto measure : kMeasures) {
    const auto spare_in = [&](const Spec& spec) {
      std::map<uint32_t, int> by_group;
      for (ShardId shard{}; shard < spec.shards(); ++shard) {
        if (!by_group.contains(spec.shard_groups[shard]))
          by_group[spec.shard_groups[shard]] = measure(with_all_up(foresee(spec, shard, &status)));
      }
      return by_group;
    };
    const int now = std::ranges::min(spare_in(status.spec) | std::views::values);
    const auto then = spare_in(changed);
    for (const ShardStatus& shard : status.shards) {
      const uint32_t group = changed.shard_groups[shard.shard];
      if (group == shard.group || then.at(group) >= now) continue;
      return "shards would move to group " + std::to_string(group) + ", which survives the loss of " +
             std::to_string(then.at(group)) + " racks, and the cluster survives " + std::to_string(now) +
             "; add servers in other racks first";
    }
  }
  if (auto drain = find_weakening_drain(status, changed)) return drain;
  return find_lack_of_room(status, std::move(changed));
}

std::optional<std::string> find_weakness(const ClusterStatus& status, Spec changed) {
  assign_shards(changed);
  std::set<std::pair<uint32_t, uint32_t>> seen;
  for (const ShardStatus& shard : status.shards) {
    const uint32_t group = changed.shard_groups[shard.shard];
    if (group == shard.group && !loses_a_server(status.spec, changed, group)) continue;
    if (!seen.emplace(shard.group, group).second) continue;
    const View view = foresee(changed, shard.shard, &status);
    if (const size_t up = group_of(view).servers.size(); up < changed.geometry.least_servers()) {
      return "group " + std::to_string(group) + " would have " + std::to_string(up) +
             " servers up, and its code needs " + std::to_string(changed.geometry.least_servers());
    }
    // Servers that are down may return, and the change would then have cost a rack after all.
    for (const bool all_up : {false, true}) {
      const auto under = [&](const Spec& spec) {
        const View then = foresee(spec, shard.shard, &status);
        return all_up ? with_all_up(then) : then;
      };
      const auto loss = find_lost_rack(under(status.spec), under(changed));
      if (!loss) continue;
      return *loss + (all_up ? " with every server up; remove those that are dead, or" : " now;") +
             " add servers in other racks first";
    }
  }
  return find_lack_of_room(status, std::move(changed));
}

}  // namespace tessera
