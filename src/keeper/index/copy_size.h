// What one copy of a shard takes for a number of keys. A shard's capacity is worked out from this.
#pragma once

#include "format/view.h"

namespace tessera {

// In extents.
struct CopySize {
  uint64_t extents = 0;    // The most that its tables, log and index need.
  uint64_t to_resize = 0;  // What it needs beyond those while its index grows.
  uint64_t unsplit =
      0;  // The largest copy of a neighbour that has yet to split. Such shards need half the berths.

  friend auto operator<=>(const CopySize&, const CopySize&) = default;
};

// It rises with the keys, and does not depend on the size that an index in parts has now.
CopySize copy_size_for(const View& view, uint64_t keys);

}  // namespace tessera
