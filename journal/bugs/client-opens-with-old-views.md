# `client-opens-with-old-views`

**Found by** the simulator.

**How it showed.** All syncs of a new client failed, although nothing had been lost since it opened.

**Cause.** It got its views from a server that had been away, and took an old loss for a new one.

**Fix.** An open catches up with the voters of each group.

**Cost.** The open of a cluster with an archive takes one more round trip for each group.

**Test.** The story `AClientOpensWithAViewFromBeforeALoss`, with the mutant `opens_with_old_views`.
