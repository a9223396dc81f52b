# `rollback-keeps-request-ids`

**Found by** a public report of another system, replayed here. After a restore over live data, orders that were sent again were answered as applied, and were missing.

**Cause.** A restore made ordinary puts, which carry a key's request ids along. A deleted key keeps its ids too.

**Fix.** A restore's writes drop the key's ids. Unless it has `--keep-existing`, it first scans the cluster and drops the ids of deleted keys, since it
may be undoing the writes that made and deleted them.

**Cost.** That scan reads the start of every record in the cluster.

**Tests.** `Backup.ARollbackDropsTheRequestIdsOfWhatItUndoes` and `tests/repros/rollback-keeps-request-ids.py`.
