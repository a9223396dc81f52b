# `etcd-outage-in-index-copy-stops-folding`

**Found by** an independent test of the keeper.

**How it showed.** etcd went down while a new standby's index was being copied. Nothing was folded until it returned, so the log filled and puts failed.

**Cause.** Folding waited for the retired copy to leave the view, which takes a commit.

**Fix.** Folding goes on beside a retired copy. Each fold leaves a note in the log of the slots that it has moved, so the retired index and the log still hold everything.

**Cost.** The notes take room in the log until the copy is dropped, and nothing is cleaned meanwhile. So a long outage under heavy writes can still fill the shard.

**Test.** `tests/repros/etcd-outage-in-index-copy-stops-folding.py`.
