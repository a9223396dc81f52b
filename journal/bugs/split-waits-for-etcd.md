# `split-waits-for-etcd` and `keeper-dies-in-split-stops-gets`

**Found by** independent tests of splits.

**How it showed.** etcd froze just after a split's fence, and every get and put of that shard failed until it was back. When the only keeper died there instead, half of the gets failed, with every server up.

**Cause.** No draft could commit a split, and the child's first view was a pause that only a keeper with a term from etcd could end. Neither that pause nor the parent's named a home for gets.

**Fix.** A draft can commit a split. The parent's worker then keeps the child as its ward, in the term that the child has inherited. A ward never writes to etcd, so it is a keeper that has lost etcd, and the child's first claim stores its last draft as any claim would.
Every split goes that way, so the path is always in use. The child's first view goes to etcd only once the ward has served, or the claim would interrupt it, and only once etcd has the split.

Gets go on in both pauses. The parent's keeper gives each of the child's copies an epoch word with the flag of a pause. The child may serve only once one of the parent's copies has shown the end of the parent's pause, so `recover-etcd` now leaves an unborn child to its parent.

| option | why not |
|---|---|
| A ward only if etcd fails at the birth | etcd can also fail between the birth and the claim. |
| A first view that is active | Clients could write to the child before a quorum showed the split. |
| Give up the split if its commit gets no answer | etcd may have taken it. |

**Cost.** The child changes workers once more, with no pause, so an archive starts its base twice. A ward shares its parent's thread, and needs a descriptor for each server of the group.
A keeper of 0.4.0 that is to get the child takes these words for a sign that etcd has lost data, if it looks before the birth.

**Tests.** Both scripts, and the stories `EtcdStopsInASplitsPause` and `TheLastKeeperDiesInASplitsPause`, which failed in all ten seeds before the fix. `NoCopyHearsThatTheParentsPauseHasEnded` catches the mutant of the new rule.
