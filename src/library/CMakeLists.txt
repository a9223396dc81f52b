file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tessera SHARED ${sources})
target_include_directories(tessera PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(tessera PRIVATE tessera_client tessera_config tessera_net)
tessera_use_profile(tessera)
# Threads that have used the library run its code when they end, so dlclose must leave it loaded.
target_link_options(tessera PRIVATE -Wl,-z,nodelete)

add_library(Tessera::tessera ALIAS tessera)
target_link_options(tessera PRIVATE -Wl,--version-script=${PROJECT_SOURCE_DIR}/packaging/exports.map)
set_target_properties(tessera PROPERTIES
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${PROJECT_SOURCE_DIR}/packaging/exports.map
  INTERFACE_INCLUDE_DIRECTORIES $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# Debian 12's valgrind gives up on clang's line tables. The names of the functions stay.
target_link_options(tessera PRIVATE $<$<CONFIG:Release>:-Wl,--strip-debug>)
