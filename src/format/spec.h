// What an operator asks of a cluster. It lives in etcd, and each shard's keeper works towards it.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "format/archive.h"
#include "format/archiving.h"
#include "format/hash.h"
#include "format/loss.h"

namespace tessera {

constexpr uint32_t kMaxColumns = 24;  // k + m
constexpr uint32_t kMaxShards = 1024;
constexpr uint32_t kMaxGroupServers = 64;

// Fixed when the cluster is created. Sizes in bytes are powers of two, except where noted.
struct Geometry {
  uint64_t cluster_id = 0;
  HashSeed hash_seed;
  uint32_t k = 0;
  uint32_t m = 0;
  uint32_t shards = 0;  // That it was created with. See Spec::shards().
  uint32_t lease_ms = 0;
  uint32_t max_value_bytes =
      0;  // Any number. The largest record must fit a segment and a quarter of the log.
  uint32_t max_request_ids = 0;    // Entries in the list of one key. See id_list.h.
  uint32_t view_bytes = 0;         // Room for one shard's view in a server's directory.
  uint32_t max_segments = 0;       // Of one shard. Any number.
  uint64_t extent_bytes = 0;       // The unit in which a server's memory is handed out.
  uint64_t cell_bytes = 0;         // One server's part of a stripe.
  uint64_t log_bytes = 0;          // Of one shard, at first and at least. See View::log_bytes().
  uint64_t log_unit_bytes = 0;     // A chunk is a run of these. Their table, a word each, fits one extent.
  uint64_t first_index_slots = 0;  // Of one shard's index, which never gets smaller. A multiple of 8.
  // The slots of a usual part of an index. 0 is as many as fit an extent, and only tests want fewer.
  // Their rehashes then make no more than two parts each.
  uint32_t part_slots = 0;
  uint32_t most_log_doublings = 0;  // Addresses and the log's tables leave room for so many.

  // The servers' directories have room for so many.
  uint32_t most_shards() const { return shards << hash_seed.most_splits; }
  uint32_t columns() const { return k + m; }
  // So many votes leave a majority after m losses. See format/voters.h.
  uint32_t least_votes() const { return (2 * m) + 1; }
  uint32_t least_servers() const { return std::max(columns(), m + 2); }
  uint64_t stripe_bytes() const { return k * cell_bytes; }
  uint64_t segment_bytes() const { return k * extent_bytes; }
  uint64_t most_log_bytes() const { return log_bytes << most_log_doublings; }
  uint32_t most_log_units() const { return static_cast<uint32_t>(most_log_bytes() / log_unit_bytes); }
  uint32_t log_units() const { return static_cast<uint32_t>(log_bytes / log_unit_bytes); }

  void fields(auto& io) {
    io(cluster_id, hash_seed.value, k, m, shards, lease_ms, max_value_bytes, max_request_ids, view_bytes,
       max_segments, extent_bytes, cell_bytes, log_bytes, log_unit_bytes, first_index_slots);
    io.tagged(1, part_slots);
    io.tagged(110, hash_seed.places);
    io.tagged(111, hash_seed.most_splits);
    io.tagged(120, most_log_doublings);
  }
};

// May change while the cluster runs.
struct Tuning {
  uint32_t homes = 1;             // How many servers of a group share its indexes and logs.
  uint32_t silence_ms = 400;      // Until a silent server is dropped.
  uint32_t open_chunk_ms = 3000;  // Until a client that holds a chunk open is cut. Clients close at a third.
  uint32_t fold_age_ms = 2000;    // The longest that a closed chunk waits to be folded.
  uint32_t garbage_percent = 22;  // Dead bytes that are left uncleaned under load, over live ones.
  // Of rebuilt or moved blocks, for each group. 0 is no limit. In one run a limit kept the p99 at 1.4 times
  // normal, against 2.1. It is off because data is at risk for as long as a rebuild lasts. Set it for a
  // planned move, or with m above 1, if latency matters more. See journal/runs-of-release-0.1.md.
  uint32_t rebuild_mib_per_s = 0;
  uint32_t scrub_interval_s = 86400;  // 0 scrubs only on demand.
  // 1 stops folding, so that a test or a benchmark can fail over with a full log. Puts fail once it is full.
  uint32_t fold_paused = 0;
  // Commands refuse whatever would leave a group unable to lose so many racks. See admin/rack_goal.h.
  uint32_t survive_racks = 0;
  // That the cluster will come to hold. Indexes grow for them at once, as far as there is room.
  uint64_t keys = 0;
  // Of each server's link. Nobody else knows it, so with 0 a rebuild takes just what the links have to spare.
  // Otherwise it gets a share of each link between these two. See journal/wide-groups.md.
  uint32_t link_mbit = 0;
  uint32_t rebuild_least_percent = 10;
  uint32_t rebuild_most_percent = 25;

  void fields(auto& io) {
    io(homes, silence_ms, open_chunk_ms, fold_age_ms, garbage_percent, rebuild_mib_per_s, scrub_interval_s,
       fold_paused);
    io.tagged(80, survive_racks);
    io.tagged(170, keys);
    io.tagged(171, link_mbit);
    io.tagged(172, rebuild_least_percent, Tuning().rebuild_least_percent);
    io.tagged(173, rebuild_most_percent, Tuning().rebuild_most_percent);
  }
};

struct ServerSpec {
  std::string address;
  std::string rack;  // Servers with one name fail together. Empty: it fails alone.
  uint32_t group = 0;
  bool draining = false;
  // As it was when the server was added or taken back, or 0 once another was added in its stead. Groups get
  // shards in proportion to it.
  uint64_t memory_bytes = 0;
  bool slow = false;  // Keepers have found its link slow. If it is draining too, that is their doing.
  uint64_t host = 0;  // Its wire::Load::host, as it was when the server was added.

  void fields(auto& io) { io(address, rack, group, draining, memory_bytes, slow, host); }
};

struct Spec {
  uint32_t level = kLatestLevel;  // Of the format. It never falls.
  uint64_t serial = 0;  // Rises with every edit, so that keepers ignore a spec from an old copy of etcd.
  Geometry geometry;
  Tuning tuning;
  std::vector<ServerSpec> servers;
  std::vector<uint32_t> shard_groups;  // The group that each shard belongs in.
  uint64_t scrubs_requested = 0;       // Raise it to start a scrub.
  uint64_t losses_accepted = 0;        // How often an operator has accepted a loss.
  // Keys that were given up answer "lost" until this count has caught up with that one. The end of a restore
  // raises it. Those that are still lost then become absent.
  uint64_t losses_settled = 0;
  // What the last of them gave up, for each shard that it listed. A keeper takes its shard's into the view,
  // but only before this Unix time, so that it cannot apply to a later outage. A view's spec has none.
  std::vector<Loss> losses;
  int64_t losses_lapse_at_ms = 0;
  Archiving archiving;
  // These keys are back and serve, while the others await a backup. It is empty once the loss is settled.
  Refill refill;
  // Stands for the values that the latest restore loads while every key is lost, or is 0. It shuts out
  // others.
  uint64_t load = 0;
  // How many shards there were before the split that is under way, or 0. See assign_shards().
  uint32_t splits_from = 0;

  // With those that a split has yet to make.
  uint32_t shards() const { return std::max(geometry.shards, static_cast<uint32_t>(shard_groups.size())); }
  uint32_t splits() const { return std::countr_zero(shards() / geometry.shards); }
  // It was created as if it had accepted the loss of all its keys, so that none is absent before a restore.
  uint32_t starts_lost = 0;
  // Only the spec in etcd has it. Views leave it out, so that clients of 0.4.0 can still read them.
  OtherKeys other_keys = OtherKeys::kUndeclared;

  // The archived prefixes, unless keys of some still await a backup. Then it is those that have all their
  // keys.
  Prefixes whole_prefixes() const {
    const bool lacks_some = refill.loss != 0 && !covers(refill.prefixes, archiving.prefixes);
    return lacks_some ? common_prefixes(refill.prefixes, archiving.prefixes) : archiving.prefixes;
  }
  // It tells the streams of such a time from those that follow.
  uint32_t archives_a_part() const { return whole_prefixes() != archiving.prefixes ? 1 : 0; }
  void start_lost() { losses_accepted = starts_lost = 1; }
  const ServerSpec* find(const std::string& address) const;
  // The entry of a server that answers at one of the listed addresses. That is the address's own, unless the
  // server's host was added under another address, and so has only borrowed this one.
  const ServerSpec& entry_of(const std::string& address, uint64_t host) const;
  void fields(auto& io) {
    io.level(level);
    io(serial, geometry, tuning, servers, shard_groups, scrubs_requested, losses_accepted, losses_settled,
       losses, losses_lapse_at_ms);
    io.tagged(90, archiving);
    io.tagged(110, splits_from);
    io.tagged(130, starts_lost);
    io.tagged(131, refill);
    auto choice = static_cast<uint8_t>(other_keys);
    io.tagged(133, choice);
    other_keys = OtherKeys{choice};
    io.tagged(230, load);
  }
};

// Sizes for servers of `region_bytes`. `shards` and `log_bytes` may be 0, for the default. The caller draws
// cluster_id and hash_seed.
Geometry plan_geometry(uint32_t k, uint32_t m, uint32_t servers, uint32_t groups, uint64_t region_bytes,
                       uint32_t shards = 0, uint64_t log_bytes = 0);

// Spreads the shards over the groups that are not wholly draining, in proportion to their memory,
// moving as few as it can. While a split is under way, each new shard goes with the one that it comes from.
void assign_shards(Spec& spec);

// Why no cluster can follow this spec, if there is a reason.
std::optional<std::string> find_fault(const Spec& spec);

}  // namespace tessera
