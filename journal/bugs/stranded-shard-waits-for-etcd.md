# `stranded-shard-waits-for-etcd`

**Found by** a review of the drafts.

**How it showed.** All of a shard's copies were paused, so its view said that it was stranded. Then etcd failed. When the copies returned, the shard served nothing until etcd did too.

**Cause.** No draft could follow a stranded view, or a commit of one that had got no answer.

**Fix.** At level 4 both may be followed by drafts, unless the view is unproven. A proven view has a generation of its own, so the argument for drafts holds for it as for any other.
Giving the index up is still a commit in etcd, by a keeper that holds a quorum and has therefore met any draft that was acted on.

**Cost.** None.

**Tests.** `AStrandedShardsCopiesReturnWhileEtcdIsDown` failed all ten seeds before the fix. `EtcdFailsInTheCommitOfAStrandedShard` was written with it.
