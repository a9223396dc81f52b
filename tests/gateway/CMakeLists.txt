pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)
tessera_tests(gateway tessera_gateway tessera_support PkgConfig::hiredis PkgConfig::httplib PROCESSORS 2)
target_compile_definitions(gateway_test PRIVATE TESSERA_CLIENTS_DIR="${CMAKE_CURRENT_SOURCE_DIR}/clients")
