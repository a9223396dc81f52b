#pragma once

#include <CLI/App.hpp>

#include "config/config.h"

namespace tessera::keeper {

// Adds `tessera keeper`.
void add_commands(CLI::App& app);

// The file that --config or TESSERA_CONFIG names. Either ends the command if it is not fit for use.
Config require_config();
Config require_config_with_etcd();

}  // namespace tessera::keeper
