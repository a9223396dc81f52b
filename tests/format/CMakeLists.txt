tessera_tests(format tessera_format)
target_compile_definitions(format_test PRIVATE TESSERA_FORMAT_SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}")
