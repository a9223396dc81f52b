add_library(tessera SHARED client.cpp)
target_include_directories(tessera PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(tessera PRIVATE tessera_store tessera_config tessera_net)
