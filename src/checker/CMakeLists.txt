tessera_folder(checker)
