# `hung-etcd-disk-stops-growth`

0.3.0 has it too.

**Found by** an independent test of the core.

**How it shows.** etcd's disk hangs, and a holder of blocks dies a moment later. The shard's index cannot grow until etcd is back, so puts of new keys fail once it is full. No answer is wrong.

**Cause.** It is that of [`unanswered-fence-stops-growth-without-etcd`](unanswered-fence-stops-growth-without-etcd.md). Such an etcd answers reads until its next write, which may be 5 s away. So the read before the commit passes, the commit gets no answer, and no draft may follow it.

**Why it stayed open.** A trial commit in place of the read would notice the disk, but it queues ahead of other shards' failovers when the disk is merely slow. The other way changes the rules of drafts. Nothing was built.

**Fix.** The draft after such a commit skips a generation, and has the members of the view before it. So no draft changes a member, no server stays down, and the draft is right whether or not etcd took the commit.
A commit that takes up an edit or a restarted server still cannot be followed, because a later keeper may have put data where the draft names no member.

**Tests.** The script, and the stories `TheHomePausesAndEtcdFailsInTheFence` and `AHolderOfBlocksPausesAndEtcdFailsInTheCommit`.
