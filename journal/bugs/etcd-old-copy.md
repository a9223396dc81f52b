# `etcd-old-copy`, `given-up-servers-return` and `written-off-servers-return`

**Found by** the README, which called the first "by design", and by a replay of a public report for the other two.

**How they showed.** etcd was restored from an old copy during a partition, both sides went on, and keys were created twice. A home and its standby came back after `accept-loss`, served old values, and
took writes that never reached the cluster.

**Cause.** A few servers could vouch for a view by themselves.

**Fix.** Nobody acts on a view until most of the group has heard of it, and a client uses a view only within 2 s of most of the group's showing no newer one. [A quorum of servers behind every
view](../quorum-of-voters.md) has the design, and the options that failed.

**What stays open.** A group of at most `2m` servers or racks must fail over without a majority, which takes [another rule](etcd-old-copy-splits-a-small-group.md). Silent servers that are
themselves a quorum can be given up only on the operator's word that they are switched off. A client that reaches only those sees the same as when keepers and etcd are down, and gets must work then.

**Cost.** A shard waits while most of its group is out at once. Each commit takes one more round trip, and a client that was idle for 2 s pays one.

**Tests.** The stories `AnOldCopyOfEtcdMeetsTheOtherSideOfAPartition`, `GivenUpServersReturn` and `AClientIsCutOffWithServersThatAreGivenUp`, the tests `Election.*`, and each bug's script in `tests/repros`.
