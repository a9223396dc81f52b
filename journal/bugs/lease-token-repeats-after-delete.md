# `lease-token-repeats-after-delete`

**Found by** an independent test of the client libraries.

**How it showed.** After a delete of the lease's key, 1,257 of 2,000 new holders got no higher token, and the old holder's fenced save was applied.

**Cause.** Without the key, a token was the millisecond at which its request began, times 1,000.

**Fix.** The key keeps its last token among its request ids, which outlast every write for 15 minutes, also one by an older client. After that the time is enough. It is now read after the key, and a plan that has grown three minutes old is made again.

A finer time was rejected, because two clients' clocks may differ by more than a delete takes.

**Cost.** For 15 minutes after a new token, the key takes 16 bytes more, and a delete leaves a small record. A restore or an accepted loss drops the ids, so there the order of tokens still rests on the cluster's time.

**Tests.** `Plan.ALeasesTokenRisesAcrossAnyWriteWhileTheTimeStandsStill`, and the script.
