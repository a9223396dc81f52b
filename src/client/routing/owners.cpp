#include "client/routing/owners.h"

namespace tessera {

void Owners::follow(const Geometry& geometry, std::span<const View* const> views) {
  most_splits_ = geometry.hash_seed.most_splits;
  std::vector<const View*> latest(geometry.most_shards());
  std::vector<ShardId> by_rank(latest.size());
  for (const View* view : views) {
    const size_t width = size_t{1} << (most_splits_ - view->splits);
    for (const View*& best : std::span(latest).subspan(view->slice().rank() * width, width)) {
      if (best == nullptr || view->revision > best->revision) best = view;
    }
    shards_to_come_ = std::max(shards_to_come_, view->spec.shards());
  }
  shards_ = geometry.shards;
  for (const View* view : latest) {
    if (view != nullptr) shards_ = std::max(shards_, view->slice().least_shards());
  }
  for (uint32_t rank = 0; rank < by_rank.size(); ++rank) {
    // A part that no view has is with the youngest shard that it can have passed to.
    uint32_t shard = HashSlice::at(geometry.shards, most_splits_, rank).shard;
    for (uint32_t count = geometry.most_shards(); shard >= shards_; count /= 2) shard %= count;
    by_rank[rank] = latest[rank] != nullptr ? latest[rank]->shard : ShardId{shard};
  }
  if (by_rank != by_rank_) ++changes_;
  by_rank_ = std::move(by_rank);
}

}  // namespace tessera
