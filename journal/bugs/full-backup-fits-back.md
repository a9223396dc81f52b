# `full-backup-fits-back`

**Found by** a test that replayed public reports of other systems. The backup of a cluster that had been filled until it refused puts did not always fit an empty one of the same shape.

**Cause.** A cluster accepts a little more than its room before the refusal reaches the writers. And the new cluster has another hash seed, so one of its shards may get more keys than any of the old one's had.

**Fix.** A restore that finds a shard full calls its keeper, which then allows a quarter of a log more for 3 s (`Budget::lend_to_restore`). Room is kept for folding a whole log, and writers fill only three quarters of one,
so that room exists, also after a loss.

**Cost and limits.** Other clients' puts get in during those seconds too. It is a margin and no proof: with few, large values the shards can differ by more.

**Tests.** The story `ARestoreMayGoALittlePastFull`, and the script.
