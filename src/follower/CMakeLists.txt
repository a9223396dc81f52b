tessera_folder(follower tessera_client PkgConfig::xxhash)
