// What a program does before it listens.
#pragma once

#include <string>

namespace tessera::net {

// The file's text without the white space around it. Throws if that is empty, long or unreadable.
std::string read_secret(const std::string& path);
// The same for a server, which also refuses one that is short.
std::string read_own_secret(const std::string& path);
constexpr size_t kLeastSecretBytes = 16;
void check_length(const std::string& secret, const std::string& path);

// Opens a stand-in for each of standard input, output and error that is closed. The next file or socket would
// otherwise get that number, and with it the program's messages. Using a stand-in fails, as it did before.
void hold_standard_descriptors();

// Raises the limit on open files as far as the process may. Call it before starting threads.
void allow_many_connections();

}  // namespace tessera::net
