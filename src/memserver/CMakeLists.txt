tessera_folder(memserver tessera_verbs)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # Intel and AMD promise that an aligned load or store of 16 bytes is atomic on every processor that has AVX.
  target_compile_options(tessera_memserver PRIVATE -mavx -mcx16)
endif()
