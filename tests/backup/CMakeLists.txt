tessera_tests(backup tessera_backup tessera tessera_support PROCESSORS 2)
target_compile_definitions(backup_test PRIVATE TESSERA_FORMAT_1_SAMPLE="${CMAKE_CURRENT_SOURCE_DIR}/format-1.backup"
                                               TESSERA_FORMAT_2_SAMPLE="${CMAKE_CURRENT_SOURCE_DIR}/format-2.backup")
