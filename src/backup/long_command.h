// What the commands that back up and restore have in common.
#pragma once

#include <functional>
#include <string>

namespace tessera::backup {

// Runs a long command, which a signal may ask to stop, and turns a Failure into its exit code.
void run_command(const std::function<void()>& command);
// A key as it is, if it is plain, and otherwise in quotes, with escapes.
std::string printable(std::string_view key);

}  // namespace tessera::backup
