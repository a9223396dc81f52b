// Which shard has each part of the hash, by the views that a client knows. A part belongs to the view of the
// highest revision that has it, since a child's revisions go on from its parent's. If that view is out of
// date, its fence says so.
#pragma once

#include "format/view.h"

namespace tessera {

class Owners {
 public:
  void follow(const Geometry& geometry, std::span<const View* const> views);

  ShardId of(KeyHash hash) const { return by_rank_[hash.shard(static_cast<uint32_t>(by_rank_.size()))]; }
  ShardId at(ShardId root, uint32_t position) const {
    return by_rank_[((uint64_t{root} * kPositions + position) << most_splits_) / kPositions];
  }
  uint32_t shards() const { return shards_; }
  // With those that a split has yet to make.
  uint32_t shards_to_come() const { return shards_to_come_; }
  // It rises whenever a part passes to another shard.
  uint32_t changes() const { return changes_; }

 private:
  std::vector<ShardId> by_rank_;  // Of the smallest slices.
  uint32_t most_splits_ = 0;
  uint32_t shards_ = 0;
  uint32_t shards_to_come_ = 0;
  uint32_t changes_ = 0;
};

}  // namespace tessera
