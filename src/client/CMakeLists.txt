tessera_folder(client tessera_remote)
