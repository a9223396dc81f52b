# config-on-a-pipe-hangs-client

**Found by.** An independent test of the clients.

**How it showed.** A gateway whose configuration had come through a named pipe hung for ever after a stall of its servers.

**Cause.** A client that finds no server reads its file again, on the caller's thread, and opening a pipe blocks.

**Fix.** Only a regular file is read again. A file system that hangs is [another bug](hanging-config-file-hangs-client.md).

**Cost.** None.

**Test.** `Config.APipeIsReadOnlyOnce` and `tests/repros/config-on-a-pipe-hangs-client.py`.
