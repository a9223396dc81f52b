# hanging-config-file-hangs-client

**Found by.** A lead of an independent test of the clients, which a script confirmed.

**How it showed.** The servers stalled while opens of the configuration file blocked, as on a network file system that the same fault has cut off. The
gateway answered nothing for as long as the file hung.

**Cause.** A client that finds no server read its file again on the caller's thread.

**Fix.** Another thread reads it, one reading at a time. The caller waits 50 ms, and otherwise takes the result at a later attempt.

**Cost.** A short-lived thread, at most once a second while no server answers.

**Test.** `Config.AFileThatHangsHoldsUpNoCallerAndIsReadInTheEnd` and `tests/repros/hanging-config-file-hangs-client.py`.
