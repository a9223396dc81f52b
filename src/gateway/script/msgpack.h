// The library cmsgpack. It is written in Lua, so the sandbox bounds its time and memory.
#pragma once

#include "base/bytes.h"

namespace tessera::gateway {

// A chunk that returns the library's table.
extern const Bytes kMsgpackSource;

}  // namespace tessera::gateway
