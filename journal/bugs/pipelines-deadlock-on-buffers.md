# pipelines-deadlock-on-buffers

**Found by.** An independent test of the client.

**How it showed.** Clients that each sent a whole pipeline before reading, and together passed `--buffer-memory`, hung for 60 s and were closed.

**Cause.** The gateway stopped reading and running commands. The clients were blocked in their sends, so no reply was read and no memory was freed.

**Fix.** A connection that has had no room for commands or replies for the timeout has its backlog refused. Refusals are counted and not stored, so the client can finish sending.

**Cost.** The rest of such a pipeline gets `UNAVAILABLE`.

**Test.** `Limits.APipelineThatOutgrowsTheMemoryIsAppliedUpToSomePointAndRefusedAfterIt` and `tests/repros/pipelines-deadlock-on-buffers.py`.
