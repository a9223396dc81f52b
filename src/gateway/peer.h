// Tells which user of this machine is at the other end of a loopback connection.
#pragma once

#include <sys/types.h>

#include <optional>

namespace tessera::gateway {

// Returns nothing unless the kernel can name the owner of the peer's socket.
std::optional<uid_t> peer_user(int socket);

}  // namespace tessera::gateway
