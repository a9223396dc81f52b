# `full-cluster-cannot-erase-a-counter`

**Found by** a review.

**How it showed.** An erase of a counter ended as unknown in a full cluster, which is promised to take deletes.

**Cause.** A part with recent tags is not deleted but set to zero, and that counted as a put.

**Fix.** A full shard takes that write, which is no larger than a change of the expiry.

**Cost.** None.

**Tests.** The story `ACounterIsErasedInAFullCluster`, which was seen to fail without the fix.
