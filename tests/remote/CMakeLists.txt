tessera_tests(remote tessera_remote)
