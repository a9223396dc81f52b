// What the shards of a group take from each other's room. It does no I/O.
//
// Room gives each shard an equal share. Placed keys make shards unequal, in two ways that the others must
// allow for. Any berth may have to take the largest copy. And when that copy grows, the shares shrink below
// what some shards already hold.
#pragma once

#include "format/report.h"
#include "keeper/index/copy_size.h"

namespace tessera {

// Its copies count with the size that they have, or with that for so many keys if that is larger.
Footprint footprint_of(const View& view, uint64_t keys, uint64_t stored_bytes);

// Each split halves an index, wherever its keys lie.
uint64_t copy_after_splits(const Geometry& geometry, uint64_t extents, uint32_t splits);

class Neighbours {
 public:
  // It reckons in shards that have split as often as this one.
  explicit Neighbours(const View& view);

  void add(Footprint shard);

  // The size of the group's berths, if this shard's copies have that size.
  CopySize berth_for(CopySize own) const {
    return {std::max(own.extents, largest_copy_), own.to_resize, largest_unsplit_};
  }
  // The same if its copies went from one size to another. Deletes are taken to shrink all indexes alike.
  CopySize berth_after(CopySize present, CopySize own) const {
    CopySize berth = berth_for(own);
    if (own.extents < present.extents)
      berth.extents = own.extents + berth_for(present).extents - present.extents;
    return berth;
  }
  // What the fullest of them stores.
  uint64_t most_stored() const;
  // What they store beyond `share` each.
  uint64_t excess_over(uint64_t share) const;
  // What a shard stores on average, if this one stores so much.
  uint64_t mean_with(uint64_t stored_bytes) const;

 private:
  uint32_t splits_;
  Geometry geometry_;
  uint64_t largest_copy_ = 0;
  uint64_t largest_unsplit_ = 0;
  std::vector<Footprint> shards_;
};

}  // namespace tessera
