find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

tessera_folder(backup tessera tessera_net CLI11::CLI11 fmt::fmt PkgConfig::xxhash)
