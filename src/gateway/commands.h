// `tessera gateway`.
#pragma once

#include <CLI/App.hpp>

#include "gateway/census.h"

namespace tessera::gateway {

void add_commands(CLI::App& app, TakeCensus take_census);

}  // namespace tessera::gateway
