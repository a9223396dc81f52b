# Link tessera_support to run the built programs and local clusters.
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
tessera_folder(support tessera_local tessera_rig GTest::gtest PkgConfig::httplib)
target_include_directories(tessera_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(tessera_support PRIVATE TESSERA_BIN_DIR="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}"
                                                   TESSERA_ALERT_RULES="${PROJECT_SOURCE_DIR}/packaging/alerts.yml")
add_dependencies(tessera_support tessera_program tessera-lab)
