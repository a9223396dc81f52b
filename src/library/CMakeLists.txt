file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tessera SHARED ${sources})
target_include_directories(tessera PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(tessera PRIVATE tessera_client tessera_config tessera_net)
# Threads that have used the library run its code when they end, so dlclose must leave it loaded.
target_link_options(tessera PRIVATE -Wl,-z,nodelete)
