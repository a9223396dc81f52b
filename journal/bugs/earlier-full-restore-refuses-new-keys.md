# A restore long ago made a later loss refuse new keys

**Found by** an independent test of the fix in `restore-after-a-loss-needs-room.md`, which caused it.

**How it showed.** A restore had once met a full shard. After a later `accept-loss`, with the cluster 6% full, half of all puts of new keys answered "lost".

**Cause.** The keeper remembered that a restore wanted room until it next began a rehash, and so dropped the given-up slots of the later loss at once.

**Fix.** It forgets the request unless there are such slots to drop at that time.

**Cost.** None.

**Tests.** `tests/repros/earlier-full-restore-refuses-new-keys.py`, and the story `ARestoreHasAskedForRoomBeforeALoss`.
