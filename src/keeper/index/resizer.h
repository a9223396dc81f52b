// Keeps a shard's index at the size that its keys call for.
#pragma once

#include "keeper/index/index_sizing.h"
#include "keeper/index/rehash.h"
#include "keeper/space/budget.h"

namespace tessera {

class Resizer {
 public:
  Resizer(ShardOwner& owner, SegmentTable& segments, Extents& extents, Budget& budget)
      : owner_(owner), segments_(segments), extents_(extents), budget_(budget) {}

  // An insert has found no free slot.
  void ask_for_growth();
  // A restore has found the shard full. Each key that it brings back needs a slot beside its given-up one.
  void make_room_for_restore() { restore_waits_ = true; }
  // Inserts wait for a larger index, and the last attempt at one has failed.
  bool stuck() const { return inserts_wait_ && owner_.env().now() < retry_at_; }
  // The room that is kept for a rehash is what fills the shard, and once that is over it has room for more,
  // beyond the `coming` bytes.
  bool will_make_room(uint64_t coming = 0) const;

  bool due();
  // Runs beside folding and cleaning.
  Task<bool> step();

  // A new index waits for a pause of the shard, in which reconfigure() calls finish().
  bool ready() const { return rehash_ && rehash_->ready() && !rehash_->outdated(); }
  // Whether it has become ready since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  // Puts the new index in `next`. If it cannot, it leaves `next` as it is, and the old index stays.
  Task<> finish(const ChunkTable& sealed, View& next);

 private:
  bool may_begin() const;
  bool has_many_lost_slots() const;
  bool should_drop_given_up() const;
  IndexSizing::Pressure pressure() const;
  std::optional<IndexSizing::Wish> find_wish() const;
  bool overflow_check_due() const;
  Task<bool> check_overflow();
  Task<std::optional<double>> share_full(uint64_t first, uint64_t count);
  uint64_t affordable(IndexSizing::Wish wish) const;
  void give_up(Rehash::Progress why);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  Budget& budget_;
  IndexSizing sizing_;
  IndexSizing::Wish wish_{};
  std::optional<Rehash> rehash_;
  Epoch asked_in_epoch_{};
  bool has_news_ = false;
  bool inserts_wait_ = false;
  bool restore_waits_ = false;
  bool awaits_count_ = false;  // The last count includes slots that have been dropped since.
  Duration patience_{};        // Between failed attempts.
  Time retry_at_;
  using Circumstances = std::pair<uint64_t, int64_t>;  // The view's revision, and the members in reach.
  Circumstances circumstances_;
  Time next_overflow_check_;
};

}  // namespace tessera
