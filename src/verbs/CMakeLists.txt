tessera_folder(verbs tessera_base PkgConfig::sodium)
