find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

tessera_folder(bench tessera tessera_base tessera_rig CLI11::CLI11 fmt::fmt)
