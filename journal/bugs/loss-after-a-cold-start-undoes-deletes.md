# `loss-after-a-cold-start-undoes-deletes`

**Found by** an independent test of the operator's tools.

**How it showed.** After a cold start, archived keys were deleted while the others awaited their backup. A second `accept-loss` and refill brought all 50 back.

**Cause.** Any later loss put every absent key in doubt again, although it had left marks for whatever it took.

**Fix.** `View::trusts_refill` goes by the last loss that left no marks.

**Cost.** None. An unsynced delete from before the second loss can still be undone by a shared fingerprint or in a full shard, as before a first one.

**Test.** The script, which failed for its finder before the fix.
