// What tells a repeat with ONCE from another write that has the same id.
#pragma once

#include "gateway/command/footprint.h"

namespace tessera::gateway {

// Of the commands that write or publish, as a request's `cursor` takes it. Every release must get the same.
// Commands on different keys may come in any order, and a script may come by its text or by its SHA-1.
uint64_t digest_of(const Footprint& footprint);

}  // namespace tessera::gateway
