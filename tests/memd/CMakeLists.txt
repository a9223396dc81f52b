tessera_tests(memd tessera_memd tessera_support PROCESSORS 2)
add_dependencies(memd_test tessera-memd)
