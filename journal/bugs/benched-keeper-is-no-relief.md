# `benched-keeper-is-no-relief`

**Found by** an independent test of the fix for [`keeper-on-a-bad-link-to-etcd-keeps-shards`](keeper-on-a-bad-link-to-etcd-keeps-shards.md), which caused it. No release had it.

**How it showed.** One keeper lacked etcd for 6 s. Soon afterwards the other's link fell to 10 Mbit/s, and a home died. Requests waited for 34 to 37 s.

**Cause.** A lag of etcd kept a keeper in reserve for a minute or more, as a lag of the servers does. A keeper yields only to one that is fit, so the slow one kept its shards.

**Fix.** The two lags are judged apart. That of the servers has the rule of 0.3.0 again. That of etcd is measured with or without shards, so it keeps a keeper out for only 5 s.

**Cost.** A keeper whose link to etcd is near the limit can take and leave its shards every few seconds. That pauses no shard.

**Tests.** The story `AKeeperThatLackedEtcdRelievesASlowOne`, and the script.
