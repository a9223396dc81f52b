tessera_folder(format tessera_base PkgConfig::isal)
