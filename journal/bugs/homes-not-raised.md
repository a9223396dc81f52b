# Keepers no longer raised `homes`

**Found by** a comparison of the flags of 0.1.0 with those of the next release, before it was made.

**How it showed.** By reading: `--writers-per-home` was accepted and ignored, so a fleet kept one home for each group, which the manual of 0.1.0 promises against.

**Cause.** The count of writers had given way to a flag of `create` that chose `homes` from the network's speed, and that flag was then removed.

**Fix.** The count is back, [as it was](../homes-by-writers.md).

**Test.** The story `ManyWritersSpreadTheHomes`.
