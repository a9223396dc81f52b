tessera_tests(model)
