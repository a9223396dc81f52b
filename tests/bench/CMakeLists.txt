tessera_tests(bench tessera_bench tessera_support PROCESSORS 4)
