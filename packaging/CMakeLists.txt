# What `cmake --install` and the Debian package hold. An installed copy may be moved: no file names its prefix.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set_target_properties(tessera_program tessera-lab PROPERTIES INSTALL_RPATH $ORIGIN/../${CMAKE_INSTALL_LIBDIR})

# The client library and its bindings make a package of their own, for the machines of game servers.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME client)
install(TARGETS tessera EXPORT Tessera INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tessera TYPE INCLUDE)

set(cmake_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Tessera)
write_basic_package_version_file(TesseraConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT Tessera NAMESPACE Tessera:: FILE TesseraConfig.cmake DESTINATION ${cmake_folder})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/TesseraConfigVersion.cmake DESTINATION ${cmake_folder})

file(RELATIVE_PATH pkgconfig_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(tessera.pc.in tessera.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tessera.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/tessera DESTINATION lib/python3/dist-packages
  PATTERN __pycache__ EXCLUDE)
install(FILES copyright DESTINATION share/doc/libtessera)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME programs)
install(TARGETS tessera_program tessera-memd tessera-lab)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY udev/ DESTINATION lib/udev/rules.d)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples DESTINATION share/doc/tessera)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/tessera)
install(FILES alerts.yml dashboard.json Dockerfile kubernetes.yaml DESTINATION share/doc/tessera/packaging)
# The manual links to these too.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/benchmarks ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/journal
  DESTINATION share/doc/tessera USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tessera)
set(CPACK_PACKAGE_CONTACT "The Tessera project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "key-value store on passive memory servers")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libtessera)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The client library, for C, C++ and Python.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SUGGESTS python3)
# Up to 0.1.0, the package tessera held these files.
set(CPACK_DEBIAN_CLIENT_PACKAGE_REPLACES "tessera (<< 0.2.0)")
set(CPACK_DEBIAN_CLIENT_PACKAGE_BREAKS "tessera (<< 0.2.0)")
file(GLOB CPACK_DEBIAN_CLIENT_PACKAGE_CONTROL_EXTRA debian/libtessera/*)

set(CPACK_DEBIAN_PROGRAMS_PACKAGE_NAME tessera)
set(CPACK_DEBIAN_PROGRAMS_DESCRIPTION "The memory server, the keeper, the gateway, the commands and the manual.")
set(CPACK_DEBIAN_PROGRAMS_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PROGRAMS_PACKAGE_DEPENDS "adduser, libtessera (= ${PROJECT_VERSION})")
# The manual uses etcdctl.
set(CPACK_DEBIAN_PROGRAMS_PACKAGE_RECOMMENDS etcd-client)
# Only suggested: installing it starts a service, which most machines of a cluster should not run.
set(CPACK_DEBIAN_PROGRAMS_PACKAGE_SUGGESTS etcd-server)
file(GLOB CPACK_DEBIAN_PROGRAMS_PACKAGE_CONTROL_EXTRA debian/tessera/*)

set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
include(CPack)
