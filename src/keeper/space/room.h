// How much a group of servers can hold. It does no I/O. Keepers take from it where blocks may go and when to
// refuse puts. The commands ask it too, so that none of them promises what a keeper could not do.
//
// Every server keeps its berths for copies (see berths.h), and the rest of it takes blocks. A group accepts
// the blocks that would still fit without any one of its servers. So its capacity follows from the servers'
// sizes and racks, the number of shards and the number of keys, and not from which servers hold the copies.
#pragma once

#include <bit>
#include <functional>
#include <map>
#include <set>

#include "keeper/index/copy_size.h"
#include "keeper/space/group.h"

namespace tessera {

// One shard's share, in data columns. A segment has `k` of those. A group's shards have equal shares. See
// neighbours.h for those of unequal sizes.
struct Quota {
  uint64_t columns = 0;  // That it may fill before it refuses puts.
  // Beyond those it has room to clean and to rebuild, and so many to fold most of a log. Until puts are
  // refused, garbage may borrow them.
  uint64_t lendable = 0;

  friend auto operator<=>(const Quota&, const Quota&) = default;
};

class Room {
 public:
  // Of the view's working group. Shards that the spec has sent elsewhere may still be present.
  explicit Room(const View& view, std::set<ShardId> also_present = {});

  // It does not change when a server is lost, returns or restarts, or with `homes`.
  Quota capacity(CopySize size) const;
  // What the servers that are up can hold, with no room kept for a loss. It is below the capacity only while
  // several are out, or shards have yet to leave.
  Quota for_now(CopySize size) const;
  // What they can hold in segments of full width. A move makes no segment narrower.
  Quota for_moves(CopySize size) const;

  // Few homes hold more copies than they have berths, which takes room from blocks. This is the part of the
  // capacity that is left with that setting. Keepers raise it before a shard has filled that part.
  Quota with_homes(CopySize size, uint32_t homes) const;
  // The stored bytes of a shard at which they do. `size` is for with_margin() of its keys.
  uint64_t outgrows_homes_at(CopySize size, uint32_t homes) const;

  struct Plan {
    std::map<uint32_t, uint64_t> kept;  // By member, the extents that blocks must leave to copies.
    Quota quota;                        // What fits beside those.
  };
  // For the copies where they belong, and `more` on each of their servers.
  Plan plan(CopySize size, uint32_t homes, uint32_t more) const;

  // Release 0.3 kept fewer berths, so a group may hold more than its capacity. Its blocks could then be
  // neither rebuilt nor cleaned. So plans cede berths to them until a quota `suffices`, down to those that
  // the copies need after one loss. Returns whether that number has changed.
  bool cede_berths(CopySize size, const std::function<bool(Quota)>& suffices);

 private:
  using Kept = std::map<uint32_t, uint64_t>;  // Extents, by the server's place.
  // New segments leave out a server or a rack once it is full. This says how far a sum counts on that.
  enum class Narrowing { kNone, kPastSmallServers, kAny };

  Kept berths(CopySize size, uint32_t count) const;
  Kept berths_now(CopySize size, uint32_t ceded = 0) const;
  Kept with_copies(Kept kept, CopySize size, uint32_t homes, uint32_t more) const;
  Quota share_of(std::vector<Group::Server> servers, const Kept& kept, uint32_t shards,
                 Narrowing narrowing) const;
  Quota after_any_loss(const Kept& kept) const;

  Geometry geometry_;
  Group group_;
  uint32_t shards_;   // That belong in the group,
  uint32_t present_;  // and with those that have yet to leave.
  uint32_t ceded_ = 0;
};

// What a shard holds.
struct DataSize {
  uint64_t keys = 0;
  uint64_t live_bytes = 0;    // Keys and values, as the application counts them.
  uint64_t stored_bytes = 0;  // What those take in segments: with headers, and tails that no record fitted.
};

// The stored bytes at which a shard with that quota refuses puts.
uint64_t storable_bytes(const Geometry& geometry, uint64_t columns);

// The live bytes at which a shard would refuse puts, if it went on getting data like what it has. More keys
// need a larger index, which leaves less for segments: `storable` gives the stored bytes for a number of
// keys.
uint64_t usable_bytes(const DataSize& contents, const std::function<uint64_t(uint64_t keys)>& storable);

// Moves and resizes take time, so they go by a sixth more data than there is.
constexpr uint64_t with_margin(uint64_t amount) { return amount + (amount / 6); }

// The largest amount up to `limit` that `fits`, or 0. Any less must fit too.
uint64_t most_that(auto fits, uint64_t limit) {
  if (fits(limit)) return limit;
  uint64_t amount = 0;
  for (uint64_t step = std::bit_floor(limit); step > 0; step /= 2)
    amount += amount + step <= limit && fits(amount + step) ? step : 0;
  return amount;
}

}  // namespace tessera
