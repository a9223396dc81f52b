# `keeper-on-a-bad-link-keeps-shards`

**Found by** an independent test of the keeper.

**How it showed.** One of two keepers was behind 10 Mbit/s, or lost a quarter of its packets. It kept its shards, and a home's crash then stopped them for 11 to 43 s.

**Cause.** A keeper yielded only when servers did not answer it at all.

**Fix.** Each keeper's pulse tells how long the median server takes over its large probes. A keeper yields for a minute once that has been above 50 ms, and eight times another fit keeper's, for 2 s. It still ranks
above a keeper that lacks etcd, and takes shards if no other can.

**`busy-keeper-yields-in-a-failover`.** An independent test of the fix found that a sound keeper lagged behind its own transfer of a long log and yielded, so that each keeper began the failover again: 15 s in place of 8.
Lag now counts only while the keeper has no failover [that is on time](bug-slow-keeper-keeps-its-failover.md).

A part of that bug is open. Its script, whose transfer takes 7.7 s, ended after 14 s in 2 of 22 runs with the keepers of 0.3.1. It passed 6 runs with those of 0.3.0, whose rule is the same, but an earlier run had failed too. In the one run whose logs were kept, the first keeper yielded for its lag of the servers
2.9 s after the death. The second was then behind from its start, and yielded too. Probably such a transfer has so little to spare that a short stall at its start leaves it behind for the 2 s that count. No fix was tried.

**Cost.** A keeper that is starved of processor time yields in the same way. A narrow link looks well once it is idle, so its keeper takes shards again for a few seconds now and then.

**Tests.** The story `OneKeepersLinkIsSlow`, and both bugs' scripts.
