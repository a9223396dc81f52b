// `tessera size`, which prints the machines that a load needs.
#pragma once

#include <CLI/App.hpp>

namespace tessera::cli {

void add_size_command(CLI::App& app);

}  // namespace tessera::cli
