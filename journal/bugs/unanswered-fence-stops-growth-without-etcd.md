# `unanswered-fence-stops-growth-without-etcd`

It is what is left of [`failed-commit-stops-growth-without-etcd`](failed-commit-stops-growth-without-etcd.md).

**Found by** a review of that fix.

**How it shows.** etcd falls silent, and a home or standby pauses before the keepers have noticed that. The shard serves again when the server wakes, but its index cannot grow until etcd is back.

**Cause.** The commit of the failover's fence gets no answer. It marks a member as down, so it cannot become a draft, and since etcd may hold it, no other draft may follow. Any commit that cannot become a draft does the same if etcd fails just after the read that goes before it, or answers reads and takes no writes.

**Tried, and not kept.** A read of etcd before the fence kept the index growing, in the simulator. But a read waits behind other shards' commits. With syncs of 500 ms, on a busy machine, a failover took 6.6 to 7.2 s in place of 5.1 to 6.7 s.
That spends a part of the 10 s after every crash to prevent a rare refusal of new keys.

**Considered.** Drafts could change members. But a draft that reached too few servers may be stored long afterwards, when another keeper has acted on the view before it. A successor would have to commit a view before all other work, and keepers of 0.3.0 do not.

**Fix.** The draft after such a commit skips a generation, and has the members of the view before it. So no draft changes a member, no server stays down, and the draft is right whether or not etcd took the commit.
A commit that takes up an edit or a restarted server still cannot be followed, because a later keeper may have put data where the draft names no member.

**Tests.** The script, and the stories `TheHomePausesAndEtcdFailsInTheFence` and `AHolderOfBlocksPausesAndEtcdFailsInTheCommit`.

## `growth-waits-behind-a-failed-edit`

That rest is fixed by giving the draft the members and the spec of the unanswered commit. If it is stored late, another keeper may have worked under either view. But commits were already built so that folding can go on while their outcome is unknown: none drops a member that the view before it may give data to.
So the draft names every member that either view has used. A commit that raises the level or takes up a loss still cannot be followed, since neither may apply late. The stories are `EtcdFailsInTheCommitOfAnEdit` and `EtcdFailsInTheCommitOfARestart`.
