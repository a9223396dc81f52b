tessera_folder(collection)
