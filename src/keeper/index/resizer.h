// Keeps a shard's index at the size that its keys call for.
#pragma once

#include "keeper/index/index_sizing.h"
#include "keeper/index/insert_pacer.h"
#include "keeper/index/rehash.h"
#include "keeper/index/skew.h"
#include "keeper/space/budget.h"

namespace tessera {

class Resizer {
 public:
  Resizer(ShardOwner& owner, SegmentTable& segments, Extents& extents, Budget& budget)
      : owner_(owner), segments_(segments), extents_(extents), budget_(budget) {}

  // An insert has found no free slot for a key of that position.
  void ask_for_growth(uint32_t position);
  // A restore has found the shard full. Each key that it brings back needs a slot beside its given-up one.
  void make_room_for_restore() { restore_waits_ = true; }
  // An index gives back what it has taken for announced keys, if the child's log finds no room.
  void set_split_lacks_room(bool lacks) { split_lacks_room_ = lacks; }
  // Inserts wait for a larger index, the last attempt at one has failed, and no move will make room for it.
  bool stuck() const;
  // The room that is kept for a rehash is what fills the shard, and once that is over it has room for more,
  // beyond the `coming` bytes.
  bool will_make_room(uint64_t coming = 0) const;
  // The same, if what fills it is an index that is larger than its keys need.
  bool shrinking_makes_room() const;

  // A fold has taken so much of the log, and counted so many more keys.
  void note_fold(uint64_t log_bytes, uint64_t new_keys);
  // So much is in the log now. False if it was interrupted.
  Task<bool> estimate_logged_keys(uint64_t log_bytes);
  // How long each client should then leave between two inserts.
  Duration insert_pace(const ChunkTable& chunks, bool writers_wait);

  // Call it while the shard serves and no job runs, before the count is saved.
  void follow_view();
  // A sweep could keep a planned move waiting for minutes, so it gives way to one unless it is urgent.
  bool due(bool move_waits);
  // Runs beside folding and cleaning.
  Task<bool> step();

  // Whether the index is full, and can grow now.
  bool is_urgent() const;
  // Whether a rehash that makes it larger has steps left.
  bool is_growing() const { return rehash_ && !wish_.shrinks && !rehash_->ready(); }
  // New parts wait for a pause of the shard, in which reconfigure() calls finish().
  bool ready() const { return rehash_ && rehash_->ready() && !rehash_->outdated(); }
  // Whether it has become ready since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  // Puts them in `next`. If it cannot, it leaves `next` as it is, and the old tables stay.
  Task<> finish(const ChunkTable& sealed, View& next);

 private:
  bool may_begin() const;
  bool is_to_grow() const;
  bool has_many_lost_slots() const;
  bool should_drop_given_up() const;
  bool announcement_crowds_neighbours() const;
  IndexSizing::Pressure pressure() const;
  uint64_t awaited_keys() const;
  std::optional<IndexSizing::Wish> find_wish() const;
  std::optional<RehashPlan> plan_for(const IndexSizing::Wish& wish, uint64_t slots,
                                     uint64_t most_parts) const;
  std::optional<RehashPlan> plan_to_drop(uint64_t most_parts) const;
  Task<bool> begin();
  bool has_room() const;  // For the rehash.
  uint64_t spare_extents() const;
  bool overflow_check_due() const;
  Task<bool> check_overflow();
  uint64_t affordable(IndexSizing::Wish wish) const;
  void give_up(Rehash::Progress why);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  Budget& budget_;
  IndexSizing sizing_;
  Skew skew_{owner_};
  IndexSizing::Wish wish_{};
  std::optional<Rehash> rehash_;
  Epoch asked_in_epoch_{};
  bool has_news_ = false;
  bool inserts_wait_ = false;
  bool restore_waits_ = false;
  bool split_lacks_room_ = false;
  // A sweep drops the slots that were given up for this loss, from the parts that are older than that epoch.
  uint64_t dropped_loss_ = 0;
  Epoch drops_before_{};
  std::optional<uint32_t> counted_for_;  // The view's rehashes, if the count has been corrected for the last.
  Duration patience_{};                  // Between failed attempts.
  Time retry_at_;
  Time began_at_;                                      // Of the rehash.
  using Circumstances = std::pair<uint64_t, int64_t>;  // The view's revision, and the members in reach.
  Circumstances circumstances_;
  Time next_overflow_check_;
  InsertPacer pacer_;
  double keys_of_a_log_byte_ = 0;
};

}  // namespace tessera
