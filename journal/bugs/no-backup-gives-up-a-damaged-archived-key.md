# `no-backup-gives-up-a-damaged-archived-key`

**Found by** an independent test of the operator's tools.

**How it showed.** `accept-loss --no-backup` made a synced key absent whose slot was damaged in both copies.

**Cause.** Its check for the archive left single lost keys out.

**Fix.** It counts them, unless the shard has an open loss, whose given-up keys are in the same count.

**Cost.** It needs `--without-archive` then.

**Test.** The script, which failed for its finder before the fix.
