pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
tessera_folder(metrics PkgConfig::httplib PkgConfig::prometheus Threads::Threads)
