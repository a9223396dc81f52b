# One failover's pause grew with the index

**Found by** a review. `keepers-jobs.md` has the other part, in which a failover waited for a rehash.

**How it showed.** A home was paused, its heir crashed before its index had been copied, and the old home woke. With 6 million keys the shard then waited for 385 ms on a busy machine, which would be about 10 s
for a 32nd of 5 billion.

**Cause.** The only log was on the new standby, and the only index on the old home. The keeper copied that index to the log's server before the shard served.

**Fix.** The log goes to the index instead. The retired copy is fenced and sealed like any copy that stays, gets the standby's log, segment table and expiry horizon, and replays.

This had been rejected, because that index still has the salt with which stale clients used it, and a late release of a claim could let two writers have one number. But that needs the claims to have been cleared, as the copy did.
A replay in place leaves a slot alone, with its claims, or gives it a later version or address. So a stale CAS finds either the very state that it was made for, or one that it can never match. A late publish is cut by the seal.
Whatever the old home did publish was in its standby's log before the fence, so no later epoch has given that number out again.

The retired copy counts as complete once it is committed as the home, so a replay that is begun again reads the fold notes too.

**Cost.** None. This failover no longer needs room for a new copy either.

**Tests.** `tests/repros/failover-waits-for-growth.py`, and the story `TheKeeperDiesAsThePausedHomeTakesOverAgain`.
