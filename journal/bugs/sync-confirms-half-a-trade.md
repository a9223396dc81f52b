# `sync-confirms-half-a-trade`

**Found by** an independent test of the archive.

**How it showed.** One group was lost and refilled. A sync of a trade's key in the other group then ended OK, with the gold paid and the sword missing.

**Cause.** A sync compared its mark only with the losses of its key's shard. The line that it waited for does cover all shards, but lines go on after a loss.

**Fix.** `LossMarks` hears of every view that the client takes, and has one mark for all shards. If the key's shard has had a part in a transaction, the sync also asks each shard's home whether the client's view is current, after the line has come. A flag on the home says so, which the keeper gives to every copy, also after a failover or a split.

**Cost.** Such a sync takes one more round trip, with a small READ for each shard, at most every 2 ms. A loss in any shard now fails a sync with an older mark, as the manual always said.

**Tests.** The story `ALossUndoesTheOtherHalfOfATradeBeforeItsSync`, with its mutant, and the script. The script now passes `--allow-torn`, since a refill has learned to refuse such a tear.
