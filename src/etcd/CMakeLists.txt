find_package(nlohmann_json REQUIRED)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl)
tessera_folder(etcd tessera_keeper tessera_config tessera_net nlohmann_json::nlohmann_json PkgConfig::curl)
