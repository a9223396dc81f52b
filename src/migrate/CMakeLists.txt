find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET GLOBAL hiredis)

tessera_folder(migrate tessera tessera_backup tessera_collection tessera_keeperd PkgConfig::hiredis OpenSSL::SSL)
