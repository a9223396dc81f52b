// `tessera backup` and `tessera restore`.
#pragma once

#include <CLI/App.hpp>

namespace tessera::backup {

void add_commands(CLI::App& app);

}  // namespace tessera::backup
