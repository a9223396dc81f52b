# A keeper learns the time for expiry as any client would, so it links the client.
tessera_folder(keeper tessera_remote tessera_client tessera_archive)
