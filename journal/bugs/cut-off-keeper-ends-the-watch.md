# `cut-off-keeper-ends-the-watch`

**Found by** a variant of the story `TheKeeperAloneMissesTheLastCopy`.

**How it showed.** The only keeper was cut off from a standby for over 2 s, and the home died meanwhile. A client could reach the standby all the time, and kept asking. When the keeper reached it again, the shard still waited until the home was started again or the operator vouched for its death.

**Cause.** A client hung up on a copy that any view had as down, and stopped polling it. So nobody could testify that the standby did not go back while the keeper missed it.

**Fix.** A client goes on polling a shard's copies while the view has all of them as down. It does not hang up on a server that answers and has a watched copy of any shard, because another shard's view may come first.

**Cost.** The clients of such a shard keep dialling its dead copies, up to ten times a second. A request that waits on a dropped server can go elsewhere a moment later, if that server is still another shard's standby.

**Tests.** `TheKeeperAloneMissesTheLastCopyWhileAClientWatches` and `AClientWatchesACopyThatAllViewsHaveAsDown` failed before the fix. `AWatchedCopyGoesBackWhileAllViewsHaveItAsDown` checks that such a watch does not cover a restore.
