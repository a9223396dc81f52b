# `keeper-on-a-bad-link-to-etcd-keeps-shards`

**Found by** an independent test of the keeper.

**How it showed.** One keeper lost many of its packets to and from etcd, and reached the servers well. It kept its shards, and a home's crash stopped them for 11.9 s while healthy keepers stood by. With 60% lost each way,
most failovers took 4 to 8 s, and some 10 to 17 s. With 45% they took up to 3 s.

**Cause.** A keeper yielded only once its calls of etcd had failed for a second, and a call fails only after 4 s. Calls that took seconds and then got through counted for nothing, and one of them called the shards back.
[The lag in a keeper's pulse](keeper-on-a-bad-link-keeps-shards.md) covered only its link to the servers.

**Fix.** That lag is now at least the time by which the keeper's readings of etcd exceed 150 ms on average. A reading that is still under way counts too. As for a link to the servers, the keeper yields only to one that is
eight times as quick, so an etcd that is slow for all moves no shard. It stays out until 5 s after it last lagged. A failover that is on time excuses that lag only if the servers lag too, as they do when its transfer fills the link.

Failovers then took 0.2 to 0.3 s. Where the loss began in the same moment as the crash, they took 3.3 to 5.0 s. While any failover that was on time excused the lag, one of 18 such failovers took 12.0 s.

**Cost.** A keeper that was cut off from etcd alone gets its shards back about 8 s later than before, unless no other keeper is fit, and no keeper can yield to it meanwhile. While etcd takes over 200 ms for every keeper, that can hide one keeper's slow link to the servers.
The pulse keeps its layout. A keeper of 0.3.0 reports no lag of etcd, so beside one a newer keeper also yields to it when etcd is slow for both.

**Considered.** A keeper could rank itself lower without any comparison. But an etcd that is slow for all would then move shards back and forth, just when a claim is dear.

**Tests.** The story `OneKeepersLinkToEtcdIsSlow`, and the script, also with `--at-once`. The script depends on which packets are lost, so 0.3.0 fails it only in some runs.
