#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

namespace tessera::chaos {

// The inode of the socket at the other end of a loopback connection, or 0 if it has been closed.
uint64_t peer_socket(int connection);

// The inodes of the sockets that a process of this user has open.
std::set<uint64_t> sockets_of(pid_t pid);

}  // namespace tessera::chaos
