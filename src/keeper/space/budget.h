// Holds a shard to its share of the group's room: it says how hard cleaning must work, and when to refuse
// puts.
#pragma once

#include "keeper/space/extents.h"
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
  bool overdrawn() const { return segments_.weight() > allowed_; }
  // That begins a segment earlier, so that folding seldom has to wait.
  bool nearly_overdrawn() const { return segments_.weight() > std::max(allowed_, soft_quota_ + 1) - 1; }
  // The stored bytes that the shard can still accept.
  uint64_t spare_bytes() const { return storable_ - std::min(storable_, contents_.stored_bytes); }
  // Whether it could accept so many more beside an index of that size.
  bool has_room_for(uint64_t bytes, uint64_t index_slots);
  // The segments that an index of that size would add to its quota. A smaller index can cost some, since the
  // group's shards may then crowd onto fewer homes.
  int64_t gain_by(uint64_t index_slots);
  // A fold has taken so much of the log, and added so much to the live records.
  void note_fold(uint64_t log_bytes, int64_t grown_bytes);
  // How much may wait in the log before it would overfill the shard, if it is like what was last folded.
  uint64_t log_room() const;
  // Takes a little more for a few seconds. The cluster that was backed up may have overshot its room, and its
  // keys fell to other shards.
  void lend_to_restore() { lends_until_ = owner_.env().now() + 3s; }
  // A fold has found no room. For a while cleaning goes first, and folds may take the room for a further
  // failover if the quota allows that.
  void note_lack_of_room() { lacks_room_until_ = owner_.env().now() + 2s; }
  bool lacks_room() const { return owner_.env().now() < lacks_room_until_; }
  bool knows_room() const { return planned_ && segments_.estimated(); }
  // Whether to refuse puts, with so much still in the log. Garbage is no reason to, unless
  // `cleaning_is_stuck`.
  bool full(uint64_t log_bytes, bool cleaning_is_stuck) const;

  void describe(Report& report);

 private:
  const Room& room_with(uint64_t copy_extents, uint32_t homes);
  uint64_t quota_with(uint64_t copy_extents) { return quota_of(room_with(copy_extents, tenants_.homes)); }
  uint64_t quota_of(const Room& room) const;

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;

  uint64_t revision_ = 0;  // Of the view that the next three follow from.
  Group group_;
  Tenants tenants_;
  std::map<std::pair<uint64_t, uint32_t>, Room> rooms_;  // By the extents of a copy, and the homes.

  bool planned_ = false;
  uint64_t quota_ = owner_.geometry().max_segments;
  uint64_t soft_quota_ = quota_;  // Lower where that leaves room for new copies after a further loss.
  uint64_t allowed_ = quota_;     // That, and what garbage may borrow.
  uint64_t storable_ = storable_bytes(owner_.geometry(), quota_);
  DataSize contents_;
  Time lends_until_;
  Time lacks_room_until_;
  double growth_ =
      0;  // The stored bytes that a byte of log has lately added: 1 for new keys, 0 for overwrites.
};

}  // namespace tessera
