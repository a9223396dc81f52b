tessera_tests(net tessera_net tessera_support PROCESSORS 2)
