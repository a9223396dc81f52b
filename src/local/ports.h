// Loopback ports for the processes of a local cluster.
#pragma once

#include <vector>

#include "net/descriptor.h"

namespace tessera::local {

// Picks free ports, and keeps every other picker off them until it is destroyed. A listener that sets
// SO_REUSEADDR can take one meanwhile.
class PortPicker {
 public:
  // Returns "127.0.0.1:PORT".
  std::string pick();

 private:
  std::vector<net::Descriptor> held_;
};

// `address` is one that pick() returned, or that of a Unix socket. The result is closed if nothing listens
// there.
net::Descriptor connect_to(const std::string& address);
inline bool is_listening(const std::string& address) { return connect_to(address).is_open(); }

}  // namespace tessera::local
