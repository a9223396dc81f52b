# config-on-a-pipe-hangs-client

**Found by.** An independent test of the clients.

**How it showed.** A gateway whose configuration had come through a named pipe hung for ever after a stall of its servers.

**Cause.** A client that finds no server reads its file again, on the caller's thread, and opening a pipe blocks.

**Fix.** Only a regular file is read again. A file on a network file system that hangs would still hold the client up. That was not tried.

**Cost.** None.

**Test.** `Config.APipeIsReadOnlyOnce` and `tests/repros/config-on-a-pipe-hangs-client.py`.
