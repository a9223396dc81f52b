// Keeps a shard's log at the size that its writers call for.
//
// A log must hold every writer's open chunk, and the writes of the seconds for which folding can stop.
// Capacity counts only its first size. The rest is a loan from the blocks, which goes back before they need
// it.
//
// The size changes by extents that are added behind the log or taken from there, so no record moves. It
// shrinks in a pause, after writers have been told to leave the upper half and folding has emptied that.
//
// It grows with no pause, in three commits. The first holds writers to the present size, and tells a later
// keeper that a draft may name more extents. The second adds those. The third lets writers in, once every
// copy has the second and busy readers have fetched it. Clients of level 4 learn a layout only with an epoch,
// so there it grows behind a fence.
#pragma once

#include "keeper/log_io.h"
#include "keeper/space/budget.h"

namespace tessera {

class LogSizer {
 public:
  LogSizer(ShardOwner& owner, Extents& extents, Budget& budget)
      : owner_(owner), extents_(extents), budget_(budget) {}

  // Is shown each reading of the home's chunk table, with the bytes of all chunks that were ever taken.
  void observe(const ChunkTable& table, uint64_t taken_in_all, bool paces_writers);

  bool should_shrink() const {
    return is_settled() && !owner_.view().log_shrinks && wanted_ && *wanted_ < owner_.view().log_doublings;
  }
  Task<bool> begin_to_shrink();

  // These two are for a time when no job runs, since the index's offsets change, and every copy has the view.
  bool growth_is_due() const;
  Task<bool> go_on_growing();

  // Whether it waits for a new epoch, for which reconfigure() calls one of the next two.
  bool ready() const;
  // Ahead of any commit, because no client of the present view looks at what it adds.
  Task<bool> grow(View& next);
  // If it cannot, it leaves `next` as it is.
  void shrink(const ChunkTable& sealed, View& next);

 private:
  bool is_settled() const;
  bool should_grow() const {
    return is_settled() && !owner_.view().log_shrinks && wanted_ > owner_.view().log_doublings;
  }
  bool grows_in_its_epoch() const;
  uint32_t doublings_for(uint64_t needed_bytes) const;
  void decide(uint64_t needed_bytes);
  uint32_t doublings_to_grow_to() const;

  ShardOwner& owner_;
  Extents& extents_;
  Budget& budget_;
  std::optional<uint32_t> wanted_;  // Doublings, if not the present ones.
  bool upper_half_is_free_ = false;
  Time retry_at_;
  Time lets_writers_in_at_;

  // Of the sample under way.
  Time began_ = owner_.env().now();
  uint64_t taken_before_ = 0;
  bool was_paced_ = true;  // Throughout.

  // Samples in a row.
  std::vector<uint32_t> called_for_;  // The doublings of the last few for which it was too small.
  int too_large_for_ = 0;
};

}  // namespace tessera
