tessera_tests(library tessera tessera_support PROCESSORS 2)

add_executable(version_0_1_program version-0.1/program.c)
target_link_libraries(version_0_1_program PRIVATE tessera)
# The flags of C++ bring the runtime of a sanitizer, which a library that was built with one needs.
set_target_properties(version_0_1_program PROPERTIES LINKER_LANGUAGE CXX)
add_dependencies(library_test version_0_1_program)
target_compile_definitions(library_test PRIVATE VERSION_0_1_PROGRAM="$<TARGET_FILE:version_0_1_program>")
