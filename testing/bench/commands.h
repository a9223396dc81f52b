#pragma once

#include <CLI/CLI.hpp>

namespace tessera::bench {

// Adds `bench`, `compare`, `demo` and `measure`.
void add_commands(CLI::App& app);

}  // namespace tessera::bench
