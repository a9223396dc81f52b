# `snapshot-restored-at-once`

This is **open** only on virtual machines that report no restores, and there not for a client that has itself seen a later count. [A server whose hypervisor reports the restore ends itself](../restores-are-reported.md).

**Found by** a review of the limits in the promises.

**How it shows.** All copies of a shard go back to a snapshot, and a get gives an old value. That takes a restore within 2 s of the snapshot, or a snapshot from after the last count that a keeper or etcd knows.

**What is mended.** A client's polls read each server's count about once a second, and forgot it. So a client that had seen the undone time believed the snapshot for as long as its stamp was new. A poll now ignores a server whose count has fallen (`EpochPoll::is_current`). That costs no message.

**Why the rest is not.** Take a second run, in which the write is never made and the servers are only paused, and lose their connections. Apart from the writer, which may have died, every machine holds the same bytes in both.
To tell them apart, a write would have to wait until something outside the group had heard of it. [A stamp is a lease](../stamps-are-leases.md#what-waiting-cannot-close) has the argument.

Between those lies a restore within 2 s that a keeper will notice, but has not yet. A new connection could wait for the next stamp, at the price that [`slow-clock-believes-a-snapshot`](slow-clock-believes-a-snapshot.md) describes, and each failover would pay that too.

**Tests.** The story `AllServersGoBackAtOnceUnderAClientThatSawMore` was seen to fail before the change, and catches the mutant `polls_forget_counts`. `AllServersGoBackAtOnce` and `AllServersGoBackToAfterTheLastCount` have no report, and are expected to fail. Their twins `AllServersAreToldThat...` have one, and pass.

**The first story was unsteady,** and made no progress in about one seed of 100. Its operator made the list of losses in the millisecond in which the keeper gives the servers new lives. In 2 of 400 seeds the list then had three servers, and neither copy of the index. The keeper rightly gave up no index that was not listed.
`tessera accept-loss` ends at that point, and says that those keys were not on the list. The story's operator never looked, and now accepts the rest. Waiting for the keeper before the list would have passed too, but would have hidden that race.
