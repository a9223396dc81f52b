tessera_tests(store tessera_store)
