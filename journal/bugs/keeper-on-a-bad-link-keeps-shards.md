# `keeper-on-a-bad-link-keeps-shards`

**Found by** an independent test of the keeper.

**How it showed.** One of two keepers was behind 10 Mbit/s, or lost a quarter of its packets. It kept its shards, and a home's crash then stopped them for 11 to 43 s.

**Cause.** A keeper yielded only when servers did not answer it at all.

**Fix.** Each keeper's pulse tells how long the median server takes over its large probes. A keeper yields for a minute once that has been above 50 ms, and eight times another fit keeper's, for 2 s. It still ranks
above a keeper that lacks etcd, and takes shards if no other can.

**`busy-keeper-yields-in-a-failover`.** An independent test of the fix found that a sound keeper lagged behind its own transfer of a long log and yielded, so that each keeper began the failover again: 15 s in place of 8.
Lag now counts only while the keeper has no failover [that is on time](slow-keeper-keeps-its-failover.md).

That left a part of the bug, in 0.3.0 too. The script, whose transfer takes 7.7 s, ended after 14 s in about one run of ten. "On time" meant ahead of a straight line from the server's death to 9.5 s later. But every transfer starts
behind that line, by the steps before it and the batches that are under way, and one with little to spare needs five times as long to catch up. In a trace the keeper was 0.1 s behind for 2.5 s, and yielded. A failover now also counts as on time if the
pace of its last second would do (`keeper/failover/schedule.h`). Moving the line's start to the first batch would not have saved the traced run.

**Cost.** A keeper that is starved of processor time yields in the same way. A narrow link looks well once it is idle, so its keeper takes shards again for a few seconds now and then.

**Tests.** The story `OneKeepersLinkIsSlow`, the unit tests `Schedule.*`, and both bugs' scripts. With `--stall` the second script failed in most runs before its last fix.
