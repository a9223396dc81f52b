#pragma once

#include <sys/types.h>

#include <cstdint>

namespace tessera::chaos {

// The inode of the socket at the other end of a loopback connection, or 0 if it has been closed.
uint64_t peer_socket(int connection);

// Whether a process of this user has that socket open.
bool holds_socket(pid_t pid, uint64_t inode);

}  // namespace tessera::chaos
