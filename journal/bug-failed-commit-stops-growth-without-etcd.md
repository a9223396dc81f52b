# `failed-commit-stops-growth-without-etcd`

**Found by** an independent test of [drafts](bug-move-without-etcd-stops-gets.md).

**How it showed.** etcd fell silent, and a holder of blocks died before the keepers had noticed that. Those shards' indexes then could not grow until etcd was back, so puts of new keys failed once one was full.

**Cause.** The commit of that death got no answer, and a change of members cannot become a draft. etcd might hold it, so no other draft could follow. The same went for a commit that takes up an edit, ends a scrub or begins a planned move.
A keeper takes about 5 s to find that etcd is silent, and as long to find that it is full.

**Fix.** Such a commit is sent only after a trial commit, which changes nothing, has been answered. If the trial fails, the view is still certain and drafts can follow it. No rule of drafts or voters has changed.

**What is left** is [`unanswered-fence-stops-growth-without-etcd`](bug-unanswered-fence-stops-growth-without-etcd.md): the first commit of a failover has no trial, and etcd can fail between a trial and its commit.

**Cost.** Each of those commits costs etcd one more write to its disk, and comes later by that time. A failover makes no trial.

**Tried, and not kept.** Letting that commit become a draft passed the script. But a server that had only paused then stayed down for the whole outage, since its return was never drafted, and one later crash stopped half of all gets.
`tests/repros/drafted-death-outlasts-a-pause.py` shows that.

**Tests.** The stories `AHolderOfBlocksDiesWithEtcd` and `AHolderOfBlocksDiesAsEtcdFillsUp`, and the script.
