find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
tessera_folder(keeper tessera_upkeep tessera_config tessera_net tessera_metrics CLI11::CLI11
               nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::httplib PkgConfig::systemd)
