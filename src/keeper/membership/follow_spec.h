// Works out the spec that a shard follows, from the one that the operator has stored in etcd.
#pragma once

#include <functional>

#include "format/view.h"

namespace tessera {

// Returns `wanted`, plus those of the view's servers that `wanted` lacks and that the shard still uses. They
// are listed as draining, so the shard moves off them, and they drop out once it has.
//
// A keeper may miss any number of edits, such as the drain between an undo and a removal. This lets it reach
// the latest spec from any earlier one without forgetting a server that holds data. `holds` tells whether a
// member of the view may have a copy or a block of the shard.
Spec spec_to_follow(const View& view, const Spec& wanted, const std::function<bool(uint32_t member)>& holds);

// Whether a member that the view knows by another address was added under this one, and so may return to it.
bool may_return_to(const View& view, const std::string& address);

}  // namespace tessera
