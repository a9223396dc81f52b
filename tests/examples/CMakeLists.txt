tessera_tests(examples tessera tessera_support PROCESSORS 2)
add_dependencies(examples_test example_hello example_match_state example_purchase example_trade)
target_compile_definitions(examples_test PRIVATE TESSERA_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

add_library(die_after_send MODULE die_after_send.c)
target_compile_definitions(die_after_send PRIVATE _GNU_SOURCE)
add_dependencies(examples_test die_after_send)
target_compile_definitions(examples_test PRIVATE DIE_AFTER_SEND="$<TARGET_FILE:die_after_send>")
