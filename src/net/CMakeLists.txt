tessera_folder(net tessera_verbs Threads::Threads)
