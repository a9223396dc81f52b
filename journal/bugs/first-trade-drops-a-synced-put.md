# `first-trade-drops-a-synced-put`

**Found by** a review of the choice of a copy.

**How it showed.** In the simulator, a restore lacked a put that had been synced just before its shard's first transaction.

**Cause.** Until that transaction, a sync waits for no line. The next line could then have its ceiling before the put, and the restore cut there.

**Fix.** A restore counts all batches before the first with a guard as lying before the line's start.

**Cost.** None.

**Tests.** The story `AFirstArchivedTradeFollowsASyncedPut`, with the mutant `line_cuts_plain_batches`.
