// Putting some keys back to an earlier time undoes their half of each later transaction with other keys.
#pragma once

#include "archive/snapshot.h"

namespace tessera::archiver {

// Sentences for the operator, and none if no transaction is left in part. `past` is the line of that time,
// and `cut` its cut.
std::vector<std::string> find_half_undone(std::span<const NamedDisk> disks, uint64_t cluster_id,
                                          const Line& past, const Cut& cut, const KeyFilter& goes_back);

}  // namespace tessera::archiver
