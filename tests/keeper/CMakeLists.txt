tessera_tests(keeper tessera_keeper tessera_local tessera_support PkgConfig::httplib)
