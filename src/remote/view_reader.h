// Reads views from a server's directory.
#pragma once

#include "format/directory.h"
#include "format/view.h"
#include "verbs/link.h"

namespace tessera {

struct Published {
  RegionHeader header;
  std::vector<View> views;
};

// The views on a server that are newer than `known`, which gives a revision for each shard and may be
// short. Empty if the link failed. There are no views if the server belongs to no cluster of this format.
Task<std::optional<Published>> read_views(Link& link, std::vector<uint64_t> known,
                                          RegionHeader expected = {});

}  // namespace tessera
