# `put-back-trusts-a-stopped-copy`

**Found by** an independent test of the restore's fixes.

**How it showed.** `restore --at` doubled a sword if the first copy that was named had stopped before the trade.

**Cause.** One copy with no gap was taken to have all of a shard's later transactions.

**Fix.** Every copy is read, and one vouches for a shard only if it is about as recent as the latest.

**Test.** The script.
