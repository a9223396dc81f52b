# `burst-of-inserts-is-late`

**Found by** the simulator. The case that showed it is mended, and it stays **open** for a still slower keeper.

**How it showed.** Six clients insert 360 keys into an index of 16 slots, while each turn of the keeper takes up to 100 ms. In about one seed of 150, an accepted insert reached its deadline of 10 s.

**Causes.**

- An insert that had once waited for the index never counted as a load on the log again. So a client accepted two and a half times what its share of the log allowed, and a write had stood in line for 5 s before it found its buckets full.
- A rehash took a step for each table, however small, and a whole fold came between two steps. That of 256 slots took 4 s, and its pause 1.5 more.

**Fix.** An insert counts again once it has found a slot (`Admission::take_back`). A growth to at most one step's worth of slots is one step.

| failed seeds of 450, with turns of up to 125 ms | |
|---|---|
| Before | 48 |
| With the first part | 23 |
| With both | 6 |

With turns of up to 160 ms, 39 seeds of 60 failed before, and 54 of 450 do now. Such a keeper folds once a second, and pauses the shard for 1.5 s.

**Cost.** Inserts that are let go all at once can get a write refused as busy until the log has taken some. The keeper's other jobs cannot wind down during such a small growth, unless a server fails.

**Tried, and taken out.**

- Serving the oldest write first in a client's line for the log changed nothing, before these fixes.
- Ending a client's 10 s of leniency as soon as a rehash has ended took the 23 failures to 11. But it would have more saves refused beside any bulk load.
- Growing fourfold or sixteenfold while inserts are slowed left a half and two thirds of the failures.
- Making a short lap of catching up one step took the 23 to 20.

**What is left at 100 ms.** Seeds 89 and 794 of the first 1,500 still fail. In both, the second rehash takes 6 s and ends with only 576 or 696 slots for the 360 keys, and a third follows. That suggests that the second was sized before any insert had been blocked, and that one of its tiny tables then overflowed by chance. It was not traced further.

**Tests.** `ABurstOfInsertsWaitsForTheIndexToGrow` must pass. `ABurstOfInsertsWaitsForAStillSlowerKeeper` is expected to fail. `InsertsThatHaveWaitedCountAgainstTheLog` and `ASmallIndexGrowsInOneStep` fail without the two parts.
