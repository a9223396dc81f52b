# A program of its own, because it replaces operator new.
tessera_tests(no_memory tessera tessera_local tessera_support PROCESSORS 2)
