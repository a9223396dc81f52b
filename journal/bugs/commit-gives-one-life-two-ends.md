# `commit-gives-one-life-two-ends`

**Found by** an independent test of the fix for `transaction-sees-half-an-expiry`.

**How it showed.** Two puts of one commit with the same life got expiries up to 103 ms apart, so a snapshot showed one of them.

**Cause.** Each step's life counted from its own write.

**Fix.** An attempt takes the cluster's time once, before its intents. Every life and every lease's term in it counts from then.

**Cost.** A life begins up to one attempt's length before the commit, as that of a step with an intent always did.

**Tests.** The story `ACommitGivesTwoKeysOneLife`, which failed in all ten seeds before the fix, with the mutant `life_from_each_write`. The script passes too.
