find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET GLOBAL hiredis)

tessera_folder(import tessera tessera_backup tessera_collection PkgConfig::hiredis OpenSSL::SSL nlohmann_json::nlohmann_json)
