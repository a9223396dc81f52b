// Mends the index of a retired copy that has become the home, where it points into segments that have been
// cleaned since. The log's notes name the segments that hold the survivors, and each of those tells its key
// and version. Any copy of a record is as good as another, so neither the order of the cleanings matters, nor
// whether an id has gone to another segment.
#pragma once

#include <set>

#include "keeper/space/extents.h"

namespace tessera {

// Points the home's slots at their records in these segments, and takes each id out once that is done. It
// waits for a segment that may become readable again. The keys of any other are lost.
Task<bool> find_survivors(ShardOwner& owner, SegmentTable& segments, Extents& extents,
                          std::set<uint32_t>& ids);

}  // namespace tessera
