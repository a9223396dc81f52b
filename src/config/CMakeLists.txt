# toml++ is compiled in from its headers, so that libtessera.so needs no further shared library.
find_path(TOMLPLUSPLUS_INCLUDE_DIR toml++/toml.h REQUIRED)
tessera_folder(config tessera_net)
target_include_directories(tessera_config SYSTEM PRIVATE ${TOMLPLUSPLUS_INCLUDE_DIR})
