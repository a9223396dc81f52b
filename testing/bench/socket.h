// Loopback TCP, for the peers that Tessera is compared with.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "net/descriptor.h"

namespace tessera::bench {

using net::Descriptor;

Descriptor listen_on_free_port();
uint16_t port_of(const Descriptor& listener);
Descriptor accept_from(const Descriptor& listener);
Descriptor connect_to(uint16_t port);

// Both return how many bytes moved, which under MSG_DONTWAIT may be none, and throw once the peer is gone.
size_t send_some(const Descriptor& socket, Bytes bytes, int flags);
size_t receive_some(const Descriptor& socket, MutableBytes room, int flags);

}  // namespace tessera::bench
