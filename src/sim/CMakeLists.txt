# Probes and mutants exist only in the simulator's own build.
if(NOT TESSERA_SIMULATION)
  return()
endif()

find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
tessera_folder(sim tessera_upkeep tessera_store tessera_memserver tessera_checker fmt::fmt)

file(GLOB marked CONFIGURE_DEPENDS ../format/* ../store/* ../upkeep/* ../verbs/*)
foreach(macro TESSERA_PROBE TESSERA_MUTANT)
  add_custom_command(
    OUTPUT ${macro}.inc
    COMMAND ${CMAKE_COMMAND} -DMACRO=${macro} "-DSOURCES=${marked}" -P ${CMAKE_CURRENT_SOURCE_DIR}/list_marks.cmake
    DEPENDS ${marked} list_marks.cmake
    VERBATIM)
  target_sources(tessera_sim PRIVATE ${macro}.inc)
endforeach()
target_include_directories(tessera_sim PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(tessera-sim main.cpp)
target_link_libraries(tessera-sim PRIVATE tessera_sim CLI11::CLI11)
