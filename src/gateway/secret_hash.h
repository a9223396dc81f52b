// Hashes what clients send, where equal hashes would let one user hold up or fail another's commands.
#pragma once

#include "base/bytes.h"

namespace tessera::gateway {

// Its secret lasts as long as the process.
uint64_t secret_hash(Bytes bytes);

}  // namespace tessera::gateway
