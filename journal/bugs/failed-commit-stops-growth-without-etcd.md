# `failed-commit-stops-growth-without-etcd`

**Found by** an independent test of [drafts](move-without-etcd-stops-gets.md).

**How it showed.** etcd fell silent, and a holder of blocks died before the keepers had noticed that. Those shards' indexes then could not grow until etcd was back, so puts of new keys failed once one was full.

**Cause.** The commit of that death got no answer, and a change of members cannot become a draft. etcd might hold it, so no other draft could follow. The same went for a commit that takes up an edit, ends a scrub or begins a planned move.
A keeper takes about 5 s to find that etcd is silent.

**Fix.** Such a commit is sent only after etcd has answered a read. If the read fails, the view is still certain and drafts can follow it. No rule of drafts or voters has changed.

**What is left** is [`unanswered-fence-stops-growth-without-etcd`](unanswered-fence-stops-growth-without-etcd.md): the first commit of a failover has no such read, etcd can fail between the read and the commit, and an etcd that is full still answers reads.

**Cost.** Each of those commits comes later by one read. A failover makes none.

**Tried, and not kept.** Letting that commit become a draft passed the script. But a server that had only paused then stayed down for the whole outage, since its return was never drafted, and one later crash stopped half of all gets.
`tests/repros/drafted-death-outlasts-a-pause.py` shows that.

A trial commit in place of the read covered a full etcd too. But an independent test found that, with syncs of 500 ms, 8 of 39 failovers then took over 7 s and two over 10 s, against 1 of 33 and none in 0.3.0. Probably the trials queued ahead of other shards' fences.
With the read, 4 of 28 took over 7 s and three over 10 s, beside 3 of 14 and two in 0.3.0. So that disk has [a long tail of its own](slow-etcd-disk-stops-a-small-group.md), and the trials' share in it is not proven.

**Tests.** The story `AHolderOfBlocksDiesWithEtcd`, and the script.
