tessera_folder(upkeep tessera_store)
