// What a program does before it listens.
#pragma once

#include <string>

namespace tessera::net {

// The file's text without the white space around it. Throws if that is empty, long or unreadable.
std::string read_secret(const std::string& path);
// The same for a server, which also refuses one that is short.
std::string read_own_secret(const std::string& path);

// Raises the limit on open files as far as the process may.
void allow_many_connections();

}  // namespace tessera::net
