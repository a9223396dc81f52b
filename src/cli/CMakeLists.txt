find_package(CLI11 REQUIRED)

# The target `tessera` is the shared library.
add_executable(tessera_program main.cpp)
set_target_properties(tessera_program PROPERTIES OUTPUT_NAME tessera)
target_compile_definitions(tessera_program PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
target_link_libraries(tessera_program PRIVATE CLI11::CLI11 tessera_config)
