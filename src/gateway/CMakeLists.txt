find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
# The C++ build of Lua, whose errors run destructors.
pkg_check_modules(lua REQUIRED IMPORTED_TARGET lua5.4-c++)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

tessera_folder(gateway tessera tessera_config tessera_net tessera_metrics CLI11::CLI11 fmt::fmt PkgConfig::sodium PkgConfig::systemd
               PkgConfig::lua OpenSSL::Crypto nlohmann_json::nlohmann_json)
target_compile_definitions(tessera_gateway PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
