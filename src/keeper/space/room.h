// How much a group of servers can hold, worked out from a placement that would succeed. It does no I/O.
// Keepers take from it where blocks may go and when to refuse puts. Status, `ok-to-stop`, `drain` and the
// other commands ask it too, so that none of them promises what a keeper could not do.
//
// The rule is that a group accepts only what it could still hold after losing any one server. Two things need
// room then. A shard that has lost a copy cannot serve until it has a new one, and a copy must lie on one
// server, so that room is kept free at all times on the server that would get it. Lost blocks are rebuilt
// wherever there is room.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "keeper/space/group.h"

namespace tessera {

// The shards that share a group. Keys are spread evenly, so they are taken to be of one size.
struct Tenants {
  std::vector<uint32_t> ordinals;  // One for each shard, as rank_servers() takes it.
  uint32_t leaving = 0;            // So many at the end are on their way to other groups.
  uint32_t homes = 1;
  uint64_t copy_extents = 0;  // Of one copy of one shard.
};

// The shards that the spec puts in the view's working group, the view's own, and `also_present`. The size of
// a copy is left to the caller.
Tenants tenants_of(const View& view, const std::set<ShardId>& also_present);

// Amounts are each shard's share, in segments of full width.
class Room {
 public:
  using Kept = std::map<uint32_t, uint64_t>;  // By member, the extents that blocks must leave to copies.

  Room(const Geometry& geometry, const Group& group, const Tenants& tenants);

  // How many segments a shard may fill before it refuses puts. Beyond them it has room to fold a full log, to
  // clean and to rebuild. With two or more servers out, its segments from before are wider than new ones and
  // so hold more, by `further_columns` in all.
  uint64_t quota(uint64_t further_columns = 0) const;
  // The part of that which blocks can be moved into. The quota also counts on new segments that leave out a
  // server or a rack once it is full, and a move makes no segment narrower.
  uint64_t quota_for_moves() const;
  // The quota that leaves room for the copies of one more failover. It is lower only once a server is
  // missing.
  uint64_t quota_if_ready() const;
  // The room for a full log is needed only once puts are refused. Until then garbage may take this much.
  uint64_t lendable() const;
  // What a shard with that many segments must leave free. It gives up the room for new copies only if its
  // segments do not fit otherwise, which can happen once a server has been lost.
  const Kept& kept(uint64_t segments) const { return segments < ready_.fits ? ready_.kept : bare_.kept; }
  const Kept& kept_for_present_copies() const { return bare_.kept; }

 private:
  struct Division {
    Kept kept;
    uint64_t fits = 0;
  };

  uint64_t share() const;
  uint64_t reserve(uint64_t fits) const;
  uint64_t quota_of(uint64_t fits, uint64_t further_columns) const;

  Division bare_;   // The copies where they belong.
  Division ready_;  // Those, the ones that would replace them after any one loss, and one for a planned move.
  uint64_t fits_after_loss_ = 0;
  uint64_t fits_at_full_width_ = 0;
  uint64_t least_quota_ = 0;
  uint64_t fits_meanwhile_ = 0;  // While a slow link or a drain spends the room that was kept for a loss.
  uint64_t log_segments_;
  uint32_t k_;
  uint32_t missing_;
};

// What a shard holds.
struct DataSize {
  uint64_t keys = 0;
  uint64_t live_bytes = 0;    // Keys and values, as the application counts them.
  uint64_t stored_bytes = 0;  // What those take in segments: with headers, and tails that no record fitted.
};

// The stored bytes at which a shard with that quota refuses puts.
uint64_t storable_bytes(const Geometry& geometry, uint64_t quota);

// The extents to allow for each copy of a shard that has that many keys. It is a step ahead of the index, so
// that blocks have made way by the time that the index grows.
uint64_t copy_extents_for(const View& view, uint64_t keys);

// The live bytes at which a shard would refuse puts, if it went on getting data like what it has. More keys
// need a larger index, which leaves less for segments: `storable` gives the stored bytes for a number of
// keys.
uint64_t usable_bytes(const DataSize& contents, const std::function<uint64_t(uint64_t keys)>& storable);

}  // namespace tessera
