tessera_tests(api tessera tessera_support)
