# `era-repeats`

**Found by** an independent test of the archive, once. The simulator then showed it.

**How it showed.** After two power cuts and an old copy of etcd, a client stayed unavailable for the 100 s that it was watched.

**Cause.** A shard that is given up takes its era from the clock, in steps of 16 s, and each era began at the same revision. A second history in one era stayed below the revision that the client knew from the first.

**Fix.** An era's first revision rises by four for each millisecond. Waiting for the next era would have added up to 16 s to every cold start.

**Cost.** Up to an eighth of an era's revisions are skipped.

**What remains.** A shard that is given up twice within 16 s takes an era from the future. If etcd forgets both, and the shard is given up again before that time has come, a client that knew the second must be restarted.

**Tests.** The story `ASyncMeetsTwoLossesOfOneEra`, with its mutant.
