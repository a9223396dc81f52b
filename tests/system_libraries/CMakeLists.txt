tessera_tests(system_libraries tessera tessera_format tessera_support)

# Stand-ins that a test loads ahead of the system's library.
foreach(name other_tables wrong_parity wrong_crc)
  add_library(${name} MODULE ${name}.c)
  set_target_properties(${name} PROPERTIES C_VISIBILITY_PRESET default)
  target_link_libraries(${name} PRIVATE PkgConfig::isal)
  add_dependencies(system_libraries_test ${name})
endforeach()
target_compile_definitions(system_libraries_test PRIVATE TESSERA_LIB_DIR="${CMAKE_LIBRARY_OUTPUT_DIRECTORY}")
