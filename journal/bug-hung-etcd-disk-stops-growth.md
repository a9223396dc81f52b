# `hung-etcd-disk-stops-growth`

It is open. 0.3.0 has it too.

**Found by** an independent test of the core.

**How it shows.** etcd's disk hangs, and a holder of blocks dies a moment later. The shard's index cannot grow until etcd is back, so puts of new keys fail once it is full. No answer is wrong.

**Cause.** It is that of [`unanswered-fence-stops-growth-without-etcd`](bug-unanswered-fence-stops-growth-without-etcd.md). Such an etcd answers reads until its next write, which may be 5 s away. So the read before the commit passes, the commit gets no answer, and no draft may follow it.

**Why it is not fixed.** A trial commit in place of the read would notice the disk, but it queues ahead of other shards' failovers when the disk is merely slow. The other way changes the rules of drafts. Nothing was built.

**Test.** The script, which is expected to fail.
