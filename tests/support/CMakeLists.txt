# Link tessera_support to run the built programs and local clusters.
tessera_folder(support tessera_rig GTest::gtest)
target_include_directories(tessera_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(tessera_support PRIVATE TESSERA_BIN_DIR="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
add_dependencies(tessera_support tessera_program)
