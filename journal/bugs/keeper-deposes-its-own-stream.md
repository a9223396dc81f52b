# `keeper-deposes-its-own-stream`

**Found by** seed 84000097 of the simulator, at `78969589`.

**How it showed.** After a failover, an archiver refused the shard's keeper as deposed, and no sync succeeded until the archiver restarted.

**Cause.** A stream's author is a term and a time. A keeper that has lost touch with its servers starts its jobs afresh in the same term, and the time that they took was earlier than the last, which only the dead home had held.

**Fix.** The keeper remembers that time for the whole term, and takes a later one. That costs nothing.

**Tests.** The story `TheClocksGoBackBeforeAFailover` fails without the fix. The seed passes on that commit with the fix.
