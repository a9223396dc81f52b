tessera_tests(net tessera_net)
