pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)
tessera_tests(gateway tessera_gateway tessera_support PkgConfig::hiredis PkgConfig::httplib PROCESSORS 2)

# A test has no network beyond its own, so the build copies the clients and fetches their Node packages.
file(GLOB clients CONFIGURE_DEPENDS clients/*.*)
set(installed ${CMAKE_CURRENT_BINARY_DIR}/clients)
add_custom_command(OUTPUT ${installed}/ready DEPENDS ${clients}
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_CURRENT_SOURCE_DIR}/clients ${installed}
  COMMAND npm ci --prefix ${installed} --prefer-offline --ignore-scripts --no-audit --no-fund
  COMMAND ${CMAKE_COMMAND} -E touch ${installed}/ready)
add_custom_target(gateway_clients DEPENDS ${installed}/ready)
add_dependencies(gateway_test gateway_clients)
target_compile_definitions(gateway_test PRIVATE TESSERA_CLIENTS_DIR="${installed}")
