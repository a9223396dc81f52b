#include "keeper/space/neighbours.h"

#include "format/layout.h"

namespace tessera {
namespace {

// With the smallest log. A larger one is only lent its room.
uint64_t extents_before_index(const Geometry& geometry) {
  return CopyLayout(geometry, geometry.first_index_slots).extents_before_index();
}

}  // namespace

Footprint footprint_of(const View& view, uint64_t keys, uint64_t stored_bytes) {
  const Footprint footprint{
      .stored_bytes = stored_bytes,
      .copy_extents = std::max(extents_before_index(view.geometry()) + CopyLayout(view).index().extents(),
                               copy_size_for(view, keys).extents),
      .epoch = view.epoch,
      .splits = view.splits};
  return std::bit_cast<Footprint>(with_word_check(std::bit_cast<Word>(footprint)));
}

Neighbours::Neighbours(const View& view)
    : splits_(view.splits), extents_before_index_(extents_before_index(view.geometry())) {}

void Neighbours::add(Footprint shard) {
  shards_.push_back(shard);
  // Each split halves an index, wherever its keys lie.
  const uint64_t index = shard.copy_extents - std::min<uint64_t>(shard.copy_extents, extents_before_index_);
  const uint32_t halvings = splits_ - std::min<uint32_t>(splits_, shard.splits);
  largest_copy_ = std::max(largest_copy_, extents_before_index_ + (index >> halvings));
}

uint64_t Neighbours::excess_over(uint64_t share) const {
  uint64_t excess = 0;
  for (const Footprint shard : shards_)
    excess += shard.stored_bytes - std::min<uint64_t>(shard.stored_bytes, share << splits_ >> shard.splits);
  return excess;
}

uint64_t Neighbours::mean_with(uint64_t stored_bytes) const {
  for (const Footprint shard : shards_)
    stored_bytes += uint64_t{shard.stored_bytes} << shard.splits >> splits_;
  return stored_bytes / (shards_.size() + 1);
}

}  // namespace tessera
