#pragma once

#include <CLI/CLI.hpp>

namespace tessera::chaos {

// Adds `chaos`, `chaos record` and `chaos check`.
void add_commands(CLI::App& app);

}  // namespace tessera::chaos
