tessera_tests(net tessera_net PROCESSORS 2)
