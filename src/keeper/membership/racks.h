// Works out in which rack a server stands when it joins a shard.
//
// A machine that turns up at another address has not moved, and keeps its rack. But once a newcomer has taken
// its place, it has been taken out. Wherever it returns, it is a newcomer itself, and stands in the rack of
// the server that it replaces.
#pragma once

#include <map>

#include "format/view.h"

namespace tessera {

using Hosts = std::map<std::string, uint64_t>;  // Of the servers that answer, by address.

// Returns the rack of the server at that address, and notes in the view whose place it takes. Members above
// `last_known` are joining together with it.
std::string settle_rack(View& view, uint32_t last_known, const std::string& address, const Hosts& hosts);

}  // namespace tessera
