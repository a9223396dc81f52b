# `sweep-never-ends`

**Found by** the simulator, in a new story of placed keys.

**How it showed.** An index was resized from 2,176 slots to 2,176 about a thousand times, until an insert reached its deadline.

**Cause.** A rehash began at position 0 if a rough sum said that it could take the whole index. At some sizes the whole needed one part more, so the rehash left out the last tables, which were the ones that had to grow.

**Fix.** It lays the whole index out first, and begins at 0 only if that fits. That replaces a special case for splits.

**Cost.** None.

**Tests.** `RehashPlan.ASweepEndsAtEverySize`.
