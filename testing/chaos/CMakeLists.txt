find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
tessera_folder(chaos tessera tessera_base tessera_checker tessera_local tessera_rig CLI11::CLI11 fmt::fmt Threads::Threads)
