# `stranded-view`

**Found by** the simulator, in seed 4108681 at `f43d9c0c`.

**How it showed.** Keepers asked for `tessera recover-etcd`, although etcd had lost nothing, and the shard stayed unavailable.

**Cause.** With 1+1 on four servers and no etcd, a keeper failed over twice by drafts, and the two servers that it had left restarted. Those were a quorum of etcd's view. The next keeper reached only them, as after a power cut, and marked that view as unproven.
That commit had a later origin than the drafts. So when the other two servers answered, their drafts could no longer be stored, and contradicted etcd.

**Fix.** Nobody acts on a view that is unproven and lacks a copy. Its commit now keeps the generation and the origin, as a claim does, so drafts can still follow it.
Letting a draft replace any unproven view would need a new generation for it, which could hide that etcd had gone back.

**Cost.** None.

**Test.** `DraftsTurnUpAfterAViewWasMarkedAsUnproven`, which failed in all ten seeds before the fix, and its mutant.
