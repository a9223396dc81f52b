// Placed keys crowd into a part of their shard's positions, and all tables have about one size for each
// position. So an index is sized as if it were everywhere as crowded as where it is most so.
#pragma once

#include "keeper/shard_owner.h"

namespace tessera {

// Of a run of the live index's slots. Yields nothing if it was interrupted.
Task<std::optional<double>> share_full(ShardOwner& owner, SlotIndex first, uint64_t count);

class Skew {
 public:
  explicit Skew(ShardOwner& owner) : owner_(owner) {}

  // The keys to size the index for, if it has so many.
  uint64_t weigh(uint64_t keys) const { return static_cast<uint64_t>(static_cast<double>(keys) * factor_); }
  bool is_skewed() const { return factor_ > 1; }
  bool due(uint64_t keys) const;
  Task<bool> measure(uint64_t keys);

 private:
  uint32_t places() const { return owner_.geometry().most_shards() / owner_.view().slice().count(); }

  ShardOwner& owner_;
  double factor_ = 1;
  uint64_t measured_at_keys_ = 0;
};

}  // namespace tessera
