# `old-clients-deletes-come-back`

**Found by** an independent test of the fix for `full-refill-undoes-deletes`.

**How it showed.** In a cluster that was 95% full, a Python client of 0.4.0 deleted 231 keys between `accept-loss` and the restore. All came back in one run, and 119 in another.

**Cause.** Only new clients leave a ghost, and nothing kept the old ones from deleting.

**Fix.** While a shard needs ghosts, its view has tag 132. A program refuses a view with a tag that it does not know, which is how format 4 makes all follow a new rule. An accepted loss ends the epoch, so no client goes on with the view before.

Having the keeper turn tombstones into ghosts was rejected, because a refill can write the key before the keeper has seen the delete. Listing the lost keys before the marks are dropped would still mistake keys that share a fingerprint.

**Cost.** In a cluster with an archive, programs of 0.4.0 cannot use such a shard from `accept-loss` until the restore has ended. They then go on by themselves. A keeper of 0.4.0 that gives up the loss sets no tag, so the keepers must be new.

**Tests.** The script, which failed before the fix with 106 of 106 keys. CI runs `AnOpenLoss.BarsProgramsThatLeaveNoGhostsOnlyWhereAnArchiveMayRefillIt`, which was written with the fix.
