tessera_folder(words tessera_base)
