// `tessera gateway`.
#pragma once

#include <CLI/App.hpp>

namespace tessera::gateway {

void add_commands(CLI::App& app);

}  // namespace tessera::gateway
