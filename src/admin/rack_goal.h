// How many racks, or zones, a cluster is to survive the loss of. See journal/zones.md.
#pragma once

#include "format/spec.h"

namespace tessera {

// A group is whole only while it can lose so many: as many as its racks allow with every server up, and
// at least one, or what the operator has asked for.
uint32_t racks_to_survive(const Spec& spec, uint32_t group);

// Why some group cannot be whole even with every server up, and what mends that. Its votes are another
// matter.
std::optional<std::string> find_lack_of_racks(const Spec& spec);

// Why an edit would leave a group further from what the operator has asked for, if so. A new cluster has an
// empty `before`.
std::optional<std::string> find_missed_goal(const Spec& before, const Spec& after);

}  // namespace tessera
