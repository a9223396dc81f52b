# Synced writes were lost after the clocks went back

**Found by** the simulator's seed 8812341383, and then shown on real processes by an independent test. It is also `clock-step-restores-the-older-copy`.

**How it showed.** After the cluster's time stepped back and a home was lost, 9 or 10 of 10 synced saves were absent after a power cut. A restore from two archivers also took the older disk.

**Cause.** Only the home held the number of the last pass. Its successor numbered passes by the clock, below those in the archivers' lines, so an old line vouched for new writes.

**Fix.** The standbys get a pass's number before it is vouched for, and a worker remembers its last pass when it reads the shard afresh.

**Tests.** The stories `ANewKeeperMeetsALineFromTheFuture` and `TheClocksGoBackWithinATerm` with their mutants, and both scripts.
