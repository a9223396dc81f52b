# Probes and mutants exist only in the simulator's own build.
if(TESSERA_SIMULATION)
  tessera_tests(sim tessera_sim)
endif()
