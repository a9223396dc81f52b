tessera_tests(metrics tessera_metrics tessera_support PROCESSORS 2)
