# `new-cluster-is-called-unreadable`

**Found by** an independent test of the manual's first steps.

**How it showed.** Just after `create`, status said "DATA UNREADABLE" with every server up, and pointed to `accept-loss`.

**Cause.** On the servers, a shard that has yet to be laid out looks like one whose servers have all restarted.

**Fix.** Status asks etcd, whose view of such a shard is absent, or names the very incarnations that answer. It then says that the keepers have yet to lay the cluster out.

**Tests.** The script, and `Etcd.TellsANewShardFromOneWhoseServersHaveRestarted`.
