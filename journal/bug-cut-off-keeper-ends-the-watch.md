# `cut-off-keeper-ends-the-watch`

This bug is open.

**Found by** a variant of the story `TheKeeperAloneMissesTheLastCopy`.

**How it shows.** The only keeper is cut off from a standby for over 2 s, and the home dies meanwhile. A client can reach the standby all the time, and keeps asking. When the keeper reaches it again, the shard still waits until the home is started again or the operator vouches for its death.

**Cause.** A client stops watching a copy that the view has as down. So nobody can testify that the standby did not go back while the keeper missed it.

**The fix to try.** `Shard::adopt` drops the connection to such a copy, and `Upkeep::follow` ends its poll. Both would have to keep it while the shard is stranded.

**Tests.** The story `TheKeeperAloneMissesTheLastCopyWhileAClientWatches` is expected to fail.
