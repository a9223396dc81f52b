tessera_tests(model tessera_base)
