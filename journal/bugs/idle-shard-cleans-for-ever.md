# `idle-shard-cleans-for-ever`

**Found by** seeds 4109188 and 4111016 of the simulator.

**How it showed.** The count of extents of an idle shard never stood still.

**Cause.** With records as long as stripes, each small part of a cleaning padded half a stripe. That was over the 2% of garbage for which an idle shard cleans a segment.

**Fix.** Records are held back until a part's padding is at most 1/128 of it. A higher threshold would have left that garbage for good.

**Cost.** None was measured.

**Test.** The story `CleaningInSmallPartsComesToAnEnd`.
