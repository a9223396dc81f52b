tessera_tests(archive tessera_cli tessera tessera_support PROCESSORS 2)
target_compile_definitions(archive_test PRIVATE TESSERA_FORMAT_3_SAMPLE="${CMAKE_CURRENT_SOURCE_DIR}/format-3"
                                                TESSERA_RULES="${PROJECT_SOURCE_DIR}/packaging/alerts.yml")
