tessera_tests(client tessera_client)
