# Probes and mutants exist only in the simulator's own build.
if(NOT TESSERA_SIMULATION)
  return()
endif()

find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
tessera_folder(sim tessera_admin tessera_memserver tessera_checker fmt::fmt)

set(folders admin archive client format keeper memserver remote verbs)
list(TRANSFORM folders REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/\\1/*")
file(GLOB_RECURSE marked CONFIGURE_DEPENDS ${folders})

# Swaps each file that wrong_algorithms.cmake names for a copy that has them.
set(wrong ${CMAKE_CURRENT_SOURCE_DIR}/wrong_algorithms.cmake)
list(APPEND marked ${wrong})
function(mutate file)
  set_property(DIRECTORY APPEND PROPERTY mutated_files ${file})
endfunction()
include(${wrong})
get_directory_property(mutated_files mutated_files)
list(REMOVE_DUPLICATES mutated_files)
foreach(file IN LISTS mutated_files)
  string(REGEX MATCH "^[a-z]+" folder ${file})
  string(MAKE_C_IDENTIFIER mutate_${file} step)
  set(source ${PROJECT_SOURCE_DIR}/src/${file})
  set(copy ${PROJECT_BINARY_DIR}/mutated/${file})
  add_custom_command(
    OUTPUT ${copy}
    COMMAND ${CMAKE_COMMAND} -DSOURCE_DIR=${PROJECT_SOURCE_DIR}/src -DFILE=${file} -DOUTPUT=${copy} -P
            ${CMAKE_CURRENT_SOURCE_DIR}/mutate.cmake
    DEPENDS ${source} ${wrong} mutate.cmake
    VERBATIM)
  add_custom_target(${step} DEPENDS ${copy})
  add_dependencies(tessera_${folder} ${step})
  target_sources(tessera_${folder} PRIVATE ${copy})
  set_source_files_properties(${source} TARGET_DIRECTORY tessera_${folder} PROPERTIES HEADER_FILE_ONLY ON)
  set_source_files_properties(${copy} TARGET_DIRECTORY tessera_${folder} PROPERTIES COMPILE_OPTIONS
                                                                                   -Wno-misleading-indentation)
endforeach()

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
