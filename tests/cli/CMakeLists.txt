tessera_tests(cli tessera_cli tessera_support PROCESSORS 3)
target_compile_definitions(cli_test PRIVATE TESSERA_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

add_test(NAME Alerts.FireAsDescribed COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(Alerts.FireAsDescribed PROPERTIES LABELS cli)
