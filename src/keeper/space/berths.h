// Which servers of a group hold its shards' copies. It does no I/O.
//
// A berth is room for one copy. A shard that has lost a copy cannot serve until it has a new one, which must
// lie on one server. So each server keeps the same number of berths clear of blocks: so many that the other
// shards' copies could not take all those that a failover may choose from, wherever they lie.
#pragma once

#include "keeper/space/group.h"

namespace tessera {

// Of each server that is large enough for copies, with so many shards in the group.
uint32_t berths_for(const Geometry& geometry, const Group& group, uint32_t shards);

// The members in the order in which they suit a shard's copies. `ordinal` tells the shards of a group apart.
std::vector<uint32_t> rank_servers(const Group& group, uint32_t m, uint32_t homes, uint32_t ordinal);

// For each shard of the group, the members that should be its home and its standbys. With few homes those
// servers have more copies than berths. With a home for each server, none has. Each shard's keeper works this
// out alone, and they agree because it follows from seniority and from the spec.
std::vector<std::vector<uint32_t>> place_copies(const Geometry& geometry, const Group& group, uint32_t shards,
                                                uint32_t homes);

// The members that have more homes than any would have if no server were missing.
std::vector<uint32_t> overloaded_homes(const Geometry& geometry, const Group& group, uint32_t shards,
                                       uint32_t homes);

// How many servers share the homes: `wanted`, or more if the copies of an empty group would otherwise take
// over a third of the memory of the servers that hold them. Logs that were asked to be larger than usual may
// raise that to two thirds, since one that grows by itself takes as much.
uint32_t count_homes(const Geometry& geometry, const Group& group, uint32_t shards, uint32_t wanted);

}  // namespace tessera
