// Which servers of a wide group hold each shard's blocks. It does no I/O.
//
// Each shard has a set of k+m servers, so a batch for one shard visits no more servers than in a small group.
// The sets overlap evenly, so a dead server's work falls a little on all the others. They are only a wish,
// which racks and free room outrank. See journal/wide-groups.md.
#pragma once

#include "keeper/space/group.h"

namespace tessera {

// Whether so many servers could be two groups, with a spare one in each.
inline bool is_wide(const Geometry& geometry, size_t servers) {
  return servers >= 2 * (size_t{geometry.columns()} + 1);
}

// With deeds, a batch logs its puts in the round in which it reads records. So a standby's data costs it no
// message. But its link also carries every write twice, and can spare only a small share of the reads.
inline bool standbys_hold_data(const Geometry& geometry) { return geometry.k >= 6; }

// The most shards that have blocks on both of any two servers.
uint32_t most_shared_sets(const Geometry& geometry, size_t servers, size_t shards);

struct StripeSet {
  std::vector<uint32_t> data;  // Members that are up.
  std::vector<uint32_t> parity;
};

// A set for each of the group's `shards`. Each keeper works them out alone, and they agree because they
// follow from the spec. A server that is down is made up for by any but the `heirs`, and nothing else
// changes. Sets are larger if there are too few to cover the group.
std::vector<StripeSet> deal_sets(const Geometry& geometry, const Group& group,
                                 std::span<const ShardId> shards, uint32_t homes,
                                 std::span<const uint32_t> heirs);

}  // namespace tessera
