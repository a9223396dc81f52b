foreach(name api_speed cold_gets)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE Tessera::tessera)
endforeach()
