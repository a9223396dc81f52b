#include "keeper/index/copy_size.h"

#include "format/layout.h"
#include "keeper/index/index_sizing.h"

namespace tessera {

// It is a step ahead of the index, so that blocks have made way by the time that the index grows.
CopySize copy_size_for(const View& view, uint64_t keys) {
  const CopyLayout layout(view.geometry(), slots_for(view, keys_soon(keys)));
  const bool has_grown = layout.slots() > view.geometry().first_index_slots;
  return {layout.extents(), has_grown ? layout.extents() - layout.extents_before_index() : 0};
}

}  // namespace tessera
