add_executable(api_speed api_speed.cpp)
target_link_libraries(api_speed PRIVATE Tessera::tessera)

add_executable(server_load server_load.cpp)
target_link_libraries(server_load PRIVATE tessera_net)

add_executable(index_load index_load.cpp)
target_link_libraries(index_load PRIVATE Tessera::tessera)

add_executable(transaction_speed transaction_speed.cpp)
target_link_libraries(transaction_speed PRIVATE Tessera::tessera)

add_executable(counter_load counter_load.cpp)
target_link_libraries(counter_load PRIVATE Tessera::tessera)

add_executable(channel_load channel_load.cpp)
target_link_libraries(channel_load PRIVATE tessera_net)
