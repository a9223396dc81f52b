# `backups-hold-up-splits`

**Found by** the simulator.

**How it showed.** While backups followed each other every second, no shard split or moved.

**Cause.** Each backup's pause began the wait for the permit again.

**Fix.** A waiting move or split keeps its turn between backups.

**Cost.** A backup may wait for such a move.

**Test.** The story `AShardSplitsBetweenBackups`.
