find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

tessera_folder(cli tessera tessera_backup tessera_keeperd tessera_local CLI11::CLI11 fmt::fmt)

# The target `tessera` is the shared library.
add_executable(tessera_program main.cpp)
set_target_properties(tessera_program PROPERTIES OUTPUT_NAME tessera)
target_compile_definitions(tessera_program PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
target_link_libraries(tessera_program PRIVATE tessera_cli tessera_gateway)
# `tessera up` runs it.
add_dependencies(tessera_program tessera-memd)
