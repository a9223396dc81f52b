pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
tessera_folder(metrics tessera_net PkgConfig::prometheus Threads::Threads)
