#include "keeper/index/copy_size.h"

#include "format/layout.h"
#include "keeper/index/index_sizing.h"
#include "keeper/index/rehash_plan.h"

namespace tessera {
namespace {

// Of the index alone. A rehash may leave a table's room unused in its last part. And while a sweep is under
// way, one part keeps the room of the tables that it has lost.
CopySize size_in_parts(const View& view, uint64_t slots) {  // NOLINT(misc-no-recursion)
  const Geometry& geometry = view.geometry();
  const PartSize part(geometry, slots);
  const uint64_t extents = divide_up(part.slots, slots_that_fit(geometry.extent_bytes, slots));
  const uint64_t full = part.tables * part.table_slots;
  if (slots <= slots_for(view, 0) && slots <= geometry.first_index_slots)
    return {divide_up(slots, full) * extents, 0};
  const uint64_t parts = divide_up(slots, std::max(full - part.table_slots, full / 2));
  // An index that has outgrown the parts of one size has fewer of the next.
  const uint64_t before = part.smaller_up_to == 0 ? 0 : size_in_parts(view, part.smaller_up_to).extents;
  return {std::max((parts == 1 ? 1 : parts + 1) * extents, before), extents};
}

}  // namespace

// It is a step ahead of the index, so that blocks have made way by the time that the index grows.
CopySize copy_size_for(const View& view, uint64_t keys) {
  const CopyLayout layout(view.geometry(), slots_for(view, keys_soon(keys)));
  if (!view.index_parts.empty() || view.copies.empty()) {
    const CopySize index = size_in_parts(view, layout.slots());
    return {layout.extents_before_index() + index.extents, index.to_resize};
  }
  // An index of format 3 is rehashed whole. Release 0.3 kept the room for that only once it was near, and a
  // cluster that it has filled must not be full after the upgrade.
  if (keys_soon(keys) <= most_keys(view)) return {std::min(layout.extents(), CopyLayout(view).extents()), 0};
  const bool has_grown = layout.slots() > view.geometry().first_index_slots;
  return {layout.extents(), has_grown ? layout.extents() - layout.extents_before_index() : 0};
}

}  // namespace tessera
