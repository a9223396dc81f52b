// Completes new standbys, by copying the live index to them.
#pragma once

#include "keeper/space/extents.h"

namespace tessera {

class Checkpointer {
 public:
  Checkpointer(ShardOwner& owner, Extents& extents) : owner_(owner), extents_(extents) {}

  bool copy_due() const;
  bool has_slots_to_copy() const;
  // While it has, the caller must hold the slot lock, or this could overwrite a slot that a fold has just
  // moved.
  Task<bool> copy_more();

 private:
  ShardOwner& owner_;
  Extents& extents_;
  Epoch copying_in_epoch_{};
  uint64_t copied_slots_ = 0;
};

}  // namespace tessera
