tessera_folder(memserver tessera_verbs)

if(NOT TESSERA_SIMULATION)
  find_package(CLI11 REQUIRED)
  pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
  add_executable(tessera-memd main.cpp)
  target_compile_definitions(tessera-memd PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
  target_link_libraries(tessera-memd PRIVATE tessera_memserver tessera_net CLI11::CLI11 PkgConfig::systemd)
endif()
