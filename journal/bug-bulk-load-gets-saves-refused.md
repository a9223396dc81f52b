# `bulk-load-gets-saves-refused`

**Found by** an independent test of the fix for `bulk-load-fails`. It is **open**.

**How it showed.** Beside a bulk load, a game with 200 inserts a second had about 1% of its saves of existing keys refused as busy.

**Cause.** Once a client's line of inserts is long, `LogWriter::inserts_back_up` refuses writes of that shard, since a put is not known to be an insert until it has looked.

**Fix.** A key that the client remembers [is no longer refused](bug-fewer-inserts-may-wait.md). That is not enough for the script, whose game has yet to meet its keys when the load begins. The refusal itself stays, because accepted inserts failed without it. An insert could be refused after its look instead, which needs "busy" as a result.

**Test.** The bug's script, which is expected to fail.
