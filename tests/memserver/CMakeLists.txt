tessera_tests(memserver tessera_memserver Threads::Threads PROCESSORS 2)
