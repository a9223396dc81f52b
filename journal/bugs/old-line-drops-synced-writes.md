# `old-line-drops-synced-writes`

**Found by** an independent test of the archive.

**How it showed.** After a transaction on unarchived keys, a home's crash, another group's outage and a keeper's restart, a cold start dropped 20 of 20 synced saves.

**Cause.** The last line had the shard as entangled, so the restore stopped there. But no batch said so, and the flag had been only on the dead home. The new keeper took the shard for a plain one, and confirmed syncs with no line.

**Fix.** A keeper raises the flag on every copy before it tells an archiver that the shard is entangled. A failover carries it to new copies, and a new keeper reads it.
A restore also [cuts no batch from before a shard's first guard](first-trade-drops-a-synced-put.md), which covers the files of earlier keepers.

**Cost.** One round trip for each epoch of such a shard.

**Tests.** The story `ASyncOutlivesEveryWitnessOfAnUnarchivedTrade`, with its mutant, and the script.
