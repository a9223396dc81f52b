// Finds room for the copies that a change adds. Where they go affects protection, but not safety.
#pragma once

#include "keeper/failover/failover.h"

namespace tessera {

// Yields the copies, which may be fewer than the change wants. Their memory is not laid out yet. Yields
// nothing if a server was out of reach, and a later try may do better. It yields the copies of an
// `earlier` try again if they still suit the change, and have not been freed.
Task<std::optional<std::vector<Copy>>> allocate_copies(ShardOwner& owner, Extents& extents,
                                                       const Change& change, std::vector<Copy> earlier);

}  // namespace tessera
