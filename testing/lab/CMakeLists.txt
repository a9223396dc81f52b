add_executable(tessera-lab main.cpp)
target_link_libraries(tessera-lab PRIVATE tessera_bench tessera_chaos tessera_net)
