find_package(fmt REQUIRED)

# It admits keepers as a memory server does.
tessera_folder(archive tessera_format tessera_memserver fmt::fmt)
