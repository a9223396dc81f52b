find_package(fmt REQUIRED)

tessera_folder(backup tessera_archive tessera_client tessera_net fmt::fmt PkgConfig::xxhash)
