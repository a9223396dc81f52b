// Completes new standbys, by copying the live index to them, and then the hollow chunks that are left. Each
// says how far the index has come, in the place of the census that it does not have yet. So a new keeper or
// epoch goes on from there.
#pragma once

#include "keeper/async_mutex.h"
#include "keeper/space/extents.h"

namespace tessera {

class Checkpointer {
 public:
  Checkpointer(ShardOwner& owner, Extents& extents) : owner_(owner), extents_(extents) {}

  bool copy_due() const;
  bool has_slots_to_copy() const;
  // While it has, the caller must hold the slot lock, or this could overwrite a slot that a fold has just
  // moved. It takes `freeing` itself: see LogFolder::freeing().
  Task<bool> copy_more(AsyncMutex& freeing);

 private:
  Word mark_for(const Copy& standby, IndexPoint copied) const;
  Task<bool> read_marks(std::span<const Copy> targets);
  void write_marks(std::span<const Copy> targets);

  ShardOwner& owner_;
  Extents& extents_;
  Epoch copying_in_epoch_{};
  IndexPoint copied_;
  std::optional<Time> stepped_at_;
};

}  // namespace tessera
