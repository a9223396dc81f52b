# `failed-commit-stops-growth-without-etcd`

**Found by** an independent test of [drafts](bug-move-without-etcd-stops-gets.md). It is still open.

**How it shows.** etcd falls silent, and a holder of blocks dies before the keepers have noticed that. Those shards' indexes then cannot grow until etcd is back, so puts of new keys fail once one is full.

**Cause.** The commit of that death gets no answer, and a change of members cannot become a draft. etcd may hold it, so no other draft may follow. The same goes for a commit that takes up an edit or ends a scrub.

**Tried, and not kept.** Letting that commit become a draft passed the script. But a server that had only paused then stayed down for the whole outage, since its return was never drafted, and one later crash stopped half of all gets.
`tests/repros/drafted-death-outlasts-a-pause.py` shows that. A fix must draft returns too.

**Test.** The script, which is expected to fail.
