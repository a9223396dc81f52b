# Also a project of its own, which builds against an installed Tessera.
cmake_minimum_required(VERSION 3.16)
project(TesseraExamples LANGUAGES CXX)

if(NOT TARGET Tessera::tessera)
  find_package(Tessera 0.1 REQUIRED)
endif()

foreach(name hello match_state purchase trade)
  add_executable(example_${name} ${name}.cpp)
  target_compile_features(example_${name} PRIVATE cxx_std_17)
  target_link_libraries(example_${name} PRIVATE Tessera::tessera)
endforeach()
