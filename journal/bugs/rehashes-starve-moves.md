# `rehashes-starve-moves`

**Found by** an independent test.

**How it showed.** Four clients loaded small placed keys. Keepers raised `homes` in time, but no shard moved until the one home was full, and puts failed.

**Cause.** A planned move keeps four silences from the last failover of its group, and the pause of a rehash counted as one. A shard's own rehashes also started its wait for a permit again.

**Fix.** The pause of a rehash is recorded under a key of its own. A move waits for its end, and keeps no distance from it. The wait for a permit goes on through rehashes.

The first version did not record such pauses in the group at all, and the simulator saw moves begin in the middle of them.

**Cost.** A move can follow another shard's rehash at once. A keeper of an earlier release does not read the new key, so its move may overlap a rehash.

**Tests.** The script, and `ShardsMoveWhileTheirIndexesGrow`, which catches `rehashes_hold_up_moves`.

**What was left.** Keepers raise `homes` with a margin of keys, but the first move waits for a time, and no insert waits for the move. The permit's four silences count from when the shard first looks, however long the group has rested, and the move then yields to each urgent rehash.
The first move came after 1.9 and 2.4 s in two runs that passed, and after 2.3 s in one from before `4c74d3d8`. In the soak's failure it came after 3.7 s, and the home was full after 2.8 s. So nothing points to a regression, though none was ruled out.
With `silence_ms=10_000` the script's one run to its end had 276,062 puts refused as full. [Inserts now wait](../announced-keys.md#a-load-that-was-not-announced) for the moves. `InsertsWaitForTheMovesThatMakeRoom` fails in four of its ten seeds without that. They can reach their deadline if the moves take longer.
