# Probes and mutants exist only in the simulator's own build.
if(TESSERA_SIMULATION)
  find_package(CLI11 REQUIRED)
  tessera_tests(sim tessera_sim CLI11::CLI11)
endif()
