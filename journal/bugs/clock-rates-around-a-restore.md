# `clock-rates-around-a-restore`

**Found by** a review of the limits in the promises.

**How it showed.** With `--lease-ms 0`, a client whose monotonic clock stood still read old values from servers that had been given up, and from a home that had gone back to a snapshot. Under such a keeper, a restore lost an acknowledged write.

**Cause.** That setting took away only the standbys' lease. The roll call, the stamps and the comparison of the copies still held for 2 s, and a reader had a server "in view" if its monotonic clock showed less than that between two readings.

**Fix.** With no lease, each request needs those three checks from after its start, by the order of events (`Shard::view_lease`). So `accept-loss` rests on no clock at all.
A watch also ends if the reader's or the server's wall clock shows a gap (`Attendance::shows_a_gap`), and a keeper then has a lapse.

If none of the three clocks shows 2 s, then to every machine concerned the restore came at once. That is [`snapshot-restored-at-once`](snapshot-restored-at-once.md).

**Cost.** None with the default lease. With none, requests take one more round trip, to all the voters of their group, which those that begin together share. A transaction always locks its anchor. A wall clock that steps ahead by 2 s costs each shard a replay.

**Tests.** The stories `ASlowClientIsCutOffWithServersThatAreGivenUp`, `AHomeGoesBackUnderASlowClient` and `AHomeGoesBackUnderASlowKeeper` were seen to fail in all ten seeds before the fix. The mutants are `view_is_always_leased` and `watch_by_one_clock`.
