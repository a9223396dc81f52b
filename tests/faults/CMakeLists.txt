tessera_tests(faults tessera_chaos tessera_support PROCESSORS 4)
