// Holds a shard to its share of the group's room: it says how hard cleaning must work, and when to refuse
// puts.
#pragma once

#include "keeper/space/extents.h"
#include "keeper/space/neighbours.h"
#include "keeper/space/room.h"

namespace tessera {

class Budget {
 public:
  Budget(ShardOwner& owner, SegmentTable& segments, Extents& extents)
      : owner_(owner), segments_(segments), extents_(extents) {}

  // Works the room out afresh, from the view and from the extent tables as they were last read.
  void plan();
  // Sets the shard's segments against that room.
  void weigh();

  // Whether the segments, garbage included, take more than the shard may have. Folding then waits for
  // cleaning.
  bool overdrawn() const { return segments_.columns() >= allowed_ + k_; }
  // That begins a segment earlier, so that folding seldom has to wait.
  bool nearly_overdrawn() const { return segments_.columns() >= std::max(allowed_, quota_ + k_); }
  // The stored bytes that the shard can still accept.
  uint64_t spare_bytes() const { return storable_ - std::min(storable_, contents_.stored_bytes); }
  // Whether it could accept so many more beside an index of that size.
  bool has_room_for(uint64_t bytes, uint64_t index_slots);
  // Whether the fullest neighbour would have room if the berths were sized by this index, once it has at
  // least so many slots. What it stores beyond this shard counts with so many percent.
  bool leaves_neighbours_room(uint64_t index_slots, uint64_t percent);
  // The data columns that an index of that size would add to its quota.
  int64_t gain_by(uint64_t index_slots);
  // Whether a segment could still be cleaned if the copies had so many extents.
  bool leaves_room_to_clean(uint64_t extents) const;
  // Whether the blocks could spare the room for a log of that size, with so many percent of the present data.
  bool has_room_for_log(uint64_t log_bytes, uint64_t percent);
  // Whether that setting of `homes` leaves the shard room to grow.
  bool has_room_with_homes(uint32_t homes);
  // Whether a server of the shard's copies has more copies than berths. Keepers spread those as they grow.
  bool awaits_moves() const;
  // Plans for at least so many, although the spec has fewer.
  void assume_homes(uint32_t homes);
  uint32_t assumed_homes() const { return assumed_homes_; }
  // A fold has taken so much of the log, and added so much to the live records.
  void note_fold(uint64_t log_bytes, int64_t grown_bytes);
  // How much may wait in the log before it would overfill the shard, if it is like what was last folded.
  uint64_t log_room();
  // Takes a little more for a few seconds. The cluster that was backed up may have overshot its room, and its
  // keys fell to other shards.
  void lend_to_restore() { lends_until_ = owner_.env().now() + 3s; }
  // A fold or a cleaning has found no room. For a while cleaning goes first, and no room is kept for a
  // planned move or a larger index.
  void note_lack_of_room();
  bool lacks_room() const { return owner_.env().now() < lacks_room_until_; }
  bool knows_room() const { return room_ && segments_.estimated(); }
  // Whether to refuse puts, with so much still in the log. Garbage is no reason to, unless
  // `cleaning_is_stuck`.
  bool full(uint64_t log_bytes, bool cleaning_is_stuck);

  void describe(Report& report);
  // It goes with the next message to that server. Until the room is known, the last keeper's stands.
  void leave_footprint(const Copy& copy) const;

 private:
  // For so many keys, or the size that the copies have if that is larger.
  CopySize size_with(uint64_t keys, uint64_t extents) const;
  // The same, or that of a neighbour's copies.
  CopySize berth_with(uint64_t keys, uint64_t extents) const {
    return neighbours_.berth_for(size_with(keys, extents));
  }
  // What a log of that size takes beyond the smallest, for which alone the capacity allows.
  uint64_t lent_extents(uint64_t log_bytes) const;
  Quota capacity_with(CopySize size) const;
  Quota quota_with(CopySize size);
  uint64_t share_with(CopySize size) { return storable_bytes(owner_.geometry(), quota_with(size).columns); }
  // What the neighbours leave of that.
  uint64_t storable_with(CopySize size);
  // How far past so many bytes writers may go before they are refused.
  uint64_t overshoot(uint64_t storable) const {
    return std::min(storable / 10, owner_.geometry().log_bytes / 4);
  }
  // It takes what was in a shard's log when that became full.
  uint64_t reserve_beside(Quota quota) const;
  uint32_t homes() const;
  void keep_room_for_copies(CopySize size);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;

  Neighbours neighbours_{owner_.view()};
  uint32_t assumed_homes_ = 0;

  // The room follows from these two, and the rest of this block from the room.
  uint64_t revision_ = 0;
  std::set<ShardId> present_;
  std::optional<Room> room_;
  std::map<CopySize, std::pair<Quota, Quota>> quotas_;             // The capacity, and that for now.
  std::map<std::pair<CopySize, uint32_t>, uint64_t> outgrown_at_;  // By the setting of `homes` too.
  CopySize planned_size_;
  Room::Plan bare_;
  Room::Plan for_a_move_;
  uint64_t largest_copy_ = 0;         // In the group.
  uint32_t k_ = owner_.geometry().k;  // Of a new segment.

  // In data columns.
  uint64_t wider_by_ = 0;  // Segments from before an outage are wider than new ones, and so hold more.
  uint64_t quota_ = uint64_t{owner_.geometry().max_segments} * k_;
  uint64_t allowed_ = quota_;  // That, and what garbage may borrow.

  uint64_t storable_ = storable_bytes(owner_.geometry(), quota_);
  DataSize contents_;
  Time lends_until_;
  Time lacks_room_until_;
  // The stored bytes that a byte of log has lately added: 1 for new keys, 0 for overwrites.
  double growth_ = 0;
  double keys_of_a_byte_ = 0;  // Of those that were added.
  uint64_t folded_keys_ = 0;
};

}  // namespace tessera
