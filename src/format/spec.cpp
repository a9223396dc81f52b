#include "format/spec.h"

#include <algorithm>
#include <map>
#include <set>

#include "format/archive.h"
#include "format/chunk.h"
#include "format/offspring.h"
#include "format/record.h"
#include "format/segment.h"
#include "format/view.h"
#include "tessera/tessera.h"

namespace tessera {
namespace {

static_assert(kMaxKeyBytes == TESSERA_MAX_KEY_BYTES);

// How many servers of each group are not draining.
std::map<uint32_t, uint32_t> group_sizes(const Spec& spec) {
  std::map<uint32_t, uint32_t> sizes;
  for (const ServerSpec& server : spec.servers) {
    if (!server.draining) ++sizes[server.group];
  }
  return sizes;
}

uint32_t movable_shards(const Spec& spec) { return spec.splits_from != 0 ? spec.splits_from : spec.shards(); }

// A view lists the servers of two groups while its shard moves, and each twice after they have all restarted.
size_t most_member_bytes(const Spec& spec) {
  std::map<uint32_t, size_t> by_group;
  size_t most = 0;
  for (const ServerSpec& server : spec.servers) {
    const Member member{.address = server.address, .rack = server.rack};
    most =
        std::max(most, by_group[server.group] += archive::encode(member, spec.level).size() + sizeof(Voter));
  }
  return 2 * most;
}

std::optional<std::string> find_geometry_fault(const Geometry& g) {
  if (g.k < 1 || g.m < 1 || g.k > kMaxColumns || g.m > kMaxColumns || g.columns() > kMaxColumns) {
    return "a code k+m needs k and m of at least 1, and at most " + std::to_string(kMaxColumns) + " together";
  }
  if (g.shards < 1 || g.shards > kMaxShards) return "shards must be from 1 to " + std::to_string(kMaxShards);
  if (g.hash_seed.most_splits > kMostSplits || g.most_shards() > kMaxShards)
    return "splits can make at most " + std::to_string(1 << kMostSplits) + " times as many shards, and " +
           std::to_string(kMaxShards) + " in all";
  for (const uint64_t size :
       {g.extent_bytes, g.cell_bytes, g.log_bytes, g.log_unit_bytes, uint64_t{g.view_bytes}}) {
    if (!std::has_single_bit(size) || size < 64)
      return "the log and other sizes must be powers of two, from 64";
  }
  const uint64_t frame = largest_frame(g.max_value_bytes, g.max_request_ids);
  if (g.max_value_bytes > TESSERA_MAX_VALUE_BYTES || frame > kMaxRecordBytes)
    return "the largest record is too large";
  if (g.cell_bytes > g.extent_bytes || frame > g.segment_bytes())
    return "a segment must hold the largest record";
  if (g.extent_bytes / g.cell_bytes >= 1 << 17) return "a segment has too many stripes for its entry";
  if (frame > g.log_bytes / 4)
    return "the log must be at least " + std::to_string(std::bit_ceil(4 * frame)) + " bytes";
  if (g.most_log_doublings > 12 || g.log_bytes > kAddressSpace / 16 >> g.most_log_doublings)
    return "the log is too large";
  if (g.log_units() < 16 || g.most_log_units() > ChunkEntry::kMaxUnits + 1 ||
      g.most_log_units() * kWordBytes > g.extent_bytes) {
    return "the log's chunk table must have at least 16 entries, and fit one extent";
  }
  if (g.first_index_slots == 0 || g.first_index_slots % kBucketSlots != 0 || g.part_slots % kBucketSlots != 0)
    return "the index must be whole buckets";
  if (g.first_index_slots > kMaxIndexSlots) return "the first index is too large";
  if (g.max_segments < 8 || g.max_segments > segment_ids(g)) return "max_segments is out of range";
  if (g.lease_ms > 2000) return "the lease must be at most 2000 ms, or a failover could not end in time";
  return std::nullopt;
}

}  // namespace

const ServerSpec* Spec::find(const std::string& address) const {
  const auto found = std::ranges::find(servers, address, &ServerSpec::address);
  return found == servers.end() ? nullptr : &*found;
}

const ServerSpec& Spec::entry_of(const std::string& address, uint64_t host) const {
  const ServerSpec& listed = *find(address);
  const auto own = std::ranges::find(servers, host, &ServerSpec::host);
  return listed.host == host || own == servers.end() ? listed : *own;
}

void assign_shards(Spec& spec) {
  std::map<uint32_t, uint64_t> sizes;
  for (const ServerSpec& server : spec.servers) {
    if (!server.draining) sizes[server.group] += std::max<uint64_t>(server.memory_bytes, 1);
  }
  if (sizes.empty()) return;
  constexpr uint32_t kNowhere = ~0U;
  const uint32_t all = spec.shards();
  spec.shard_groups.resize(movable_shards(spec), kNowhere);

  // Each shard goes to the group where it would have the most memory. That gives each group's share, and
  // makes the tightest shard as roomy as it can be.
  std::map<uint32_t, uint32_t> shares;
  for (ShardId shard{}; shard < spec.shard_groups.size(); ++shard) {
    const auto load = [&](const auto& group) {
      const bool stays = std::ranges::count(spec.shard_groups, group.first) > shares[group.first];
      return std::pair((shares[group.first] + 1.0) / static_cast<double>(group.second), !stays);
    };
    ++shares[std::ranges::min_element(sizes, {}, load)->first];
  }
  for (uint32_t& group : spec.shard_groups) {
    if (shares[group] > 0) {
      --shares[group];
    } else {
      group = kNowhere;
    }
  }
  for (uint32_t& group : spec.shard_groups) {
    if (group != kNowhere) continue;
    const auto open = std::ranges::find_if(shares, [](const auto& share) { return share.second > 0; });
    group = open->first;
    --open->second;
  }
  add_shards(spec, all);
}

std::optional<std::string> find_fault(const Spec& spec) {
  const Geometry& g = spec.geometry;
  if (auto fault = find_geometry_fault(g)) return fault;

  std::set<std::string> addresses;
  for (const ServerSpec& server : spec.servers) {
    if (!addresses.insert(server.address).second) return "server " + server.address + " is listed twice";
  }
  for (const std::string& archiver : spec.archiving.archivers) {
    if (!addresses.insert(archiver).second) return "the address " + archiver + " is listed twice";
  }
  const auto sizes = group_sizes(spec);
  if (sizes.empty()) return "the cluster needs servers that are not draining";
  const uint32_t least = g.least_servers();
  for (const auto& [group, size] : sizes) {
    if (size >= least && size <= kMaxGroupServers) continue;
    return "group " + std::to_string(group) + " would have " + std::to_string(size) + " servers, and a " +
           std::to_string(g.k) + "+" + std::to_string(g.m) + " code needs from " + std::to_string(least) +
           " to " + std::to_string(kMaxGroupServers);
  }
  if (sizes.size() > movable_shards(spec)) {
    return "there are more groups than the cluster's " + std::to_string(movable_shards(spec)) + " shards" +
           (spec.serial > 1 && movable_shards(spec) < g.most_shards()
                ? "; let `tessera split` make more first"
                : "");
  }
  if (!archive::try_encode(spec.tuning, spec.level)) return kNeedsLevel5;
  Spec in_a_view = spec;
  in_a_view.losses.clear();  // See View::follow.
  // The last eighth is left to the copies, which list their extents.
  if (archive::encode(std::move(in_a_view)).size() + most_member_bytes(spec) > g.view_bytes / 8 * 7)
    return "too many servers, or names too long, to fit a view";

  const Tuning& t = spec.tuning;
  if (t.homes < 1) return "homes must be at least 1";
  if (t.silence_ms < 20 || t.open_chunk_ms < 20) return "silence_ms and open_chunk_ms must be at least 20";
  if (t.garbage_percent < 1 || t.garbage_percent > 1000) return "garbage_percent must be from 1 to 1000";
  if (t.rebuild_most_percent < std::max(t.rebuild_least_percent, 1U))
    return "rebuild_most_percent must be at least 1, and at least rebuild_least_percent";
  if (t.keys / spec.shards() > kMaxIndexSlots / 4 * 3) return "so many keys need more shards";
  return std::nullopt;
}

}  // namespace tessera
