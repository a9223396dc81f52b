tessera_folder(base Boost::headers PkgConfig::xxhash)
