#include "keeper/space/neighbours.h"

#include "base/check.h"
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

uint64_t copy_after_splits(const Geometry& geometry, uint64_t extents, uint32_t splits) {
  const uint64_t head = extents_before_index(geometry);
  return head + ((extents - std::min(extents, head)) >> splits);
}

Neighbours::Neighbours(const View& view) : splits_(view.splits), geometry_(view.geometry()) {}

void Neighbours::add(Footprint shard) {
  shards_.push_back(shard);
  const uint32_t halvings = splits_ - std::min<uint32_t>(splits_, shard.splits);
  largest_copy_ = std::max(largest_copy_, copy_after_splits(geometry_, shard.copy_extents, halvings));
  if (halvings > 0 && !TESSERA_MUTANT(berths_halve_too_soon))
    largest_unsplit_ = std::max<uint64_t>(largest_unsplit_, shard.copy_extents);
}

uint64_t Neighbours::most_stored() const {
  uint64_t most = 0;
  for (const Footprint shard : shards_)
    most = std::max(most, uint64_t{shard.stored_bytes} << shard.splits >> splits_);
  return most;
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
