tessera_folder(admin tessera_keeper)
