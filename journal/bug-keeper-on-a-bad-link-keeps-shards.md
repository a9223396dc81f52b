# `keeper-on-a-bad-link-keeps-shards`

**Found by** an independent test of the keeper.

**How it showed.** One of two keepers was behind 10 Mbit/s, or lost a quarter of its packets. It kept its shards, and a home's crash then stopped them for 11 to 43 s.

**Cause.** A keeper yielded only when servers did not answer it at all.

**Fix.** Each keeper's pulse tells how long the median server takes over its large probes. A keeper yields for a minute once that has been above 50 ms, and eight times another fit keeper's, for 2 s. It still ranks
above a keeper that lacks etcd, and takes shards if no other can. A narrow link looks well again once it is idle, but lags as soon as a failover fills it.

**Cost.** A keeper that is starved of processor time yields in the same way.

**Tests.** The story `OneKeepersLinkIsSlow`, and the bug's script.
