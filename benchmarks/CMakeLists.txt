add_executable(api_speed api_speed.cpp)
target_link_libraries(api_speed PRIVATE Tessera::tessera)
