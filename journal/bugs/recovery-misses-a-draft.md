# `recovery-misses-a-draft`

**Found by** seed 5043285 of the simulator, on 0.3.0.

**How it showed.** The audit found an extent that etcd's view named and the shard no longer owned. Had the home died before the next index copy, a failover would have taken that extent for a retired copy's index.

**Cause.** `recover-etcd` stores a view, and then deposes the shard's keeper. In between, that keeper claimed the recovered view, lost etcd's reply, and went on making drafts in its old term. The draft finished an
index copy and freed the retired copy. Keepers notice a view that the recovery missed by its higher revision, but the claim had raised etcd's revision to the same number, and the draft's origin was below the recovery's.
Another keeper's claim hides a draft in the same way.

**Fix.** A keeper that has read a recovery's view makes no more drafts in its old term. A published draft is compared with the revision at which the recovery stored its view, which claims do not raise. A keeper that
finds one beyond it asks for a recovery, and the recovery stores that draft.

**What was considered.** Deposing the keeper before the commit too. A healthy keeper would claim the shard again each time, and the recovery might never win.

**Cost.** None in speed. If a recovery is interrupted at that instant, it must be run again, and keepers say so.

**Test.** The story `ARecoveryMissesADraft`, which fails without the fix, and the seed on the code of that time. No script shows it on real processes, because the window is a few round trips long.
