// What tells a memory server from all others, and outlasts its restarts. It is wire::Load::host.
#pragma once

#include <sys/utsname.h>
#include <xxhash.h>

#include <string>

#include "net/descriptor.h"

namespace tessera::net {

// Of the server on this machine that has that --listen.
inline uint64_t identify_host(const std::string& listen) {
  utsname system{};
  or_throw(::uname(&system), "uname");
  const std::string name = std::string(system.nodename) + " " + listen;
  return XXH3_64bits(name.data(), name.size());
}

}  // namespace tessera::net
