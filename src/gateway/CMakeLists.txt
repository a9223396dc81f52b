find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

tessera_folder(gateway tessera tessera_config tessera_net tessera_metrics CLI11::CLI11 fmt::fmt PkgConfig::sodium PkgConfig::systemd)
target_compile_definitions(tessera_gateway PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
