add_test(NAME install.package COMMAND ${TESSERA_ISOLATED} ${CMAKE_CURRENT_SOURCE_DIR}/package_test.sh ${CMAKE_BINARY_DIR})
set_tests_properties(install.package PROPERTIES LABELS install COST 5 PROCESSORS 4 RESOURCE_GROUPS "4,cores:1")
