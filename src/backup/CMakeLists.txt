find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

tessera_folder(backup tessera_admin tessera_config tessera_net tessera_follower tessera_metrics CLI11::CLI11 fmt::fmt)
