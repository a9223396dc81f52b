// `tessera migrate`, with its commands `in`, `back`, `cutover` and `compare`.
#pragma once

#include <CLI/App.hpp>

namespace tessera::migrate {

void add_commands(CLI::App& app);

}  // namespace tessera::migrate
