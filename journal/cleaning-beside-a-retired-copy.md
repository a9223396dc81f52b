# Cleaning beside a retired copy

**Problem.** After a failover, nothing was cleaned until the new standby had its index. [At 57 million keys](three-faults-at-size.md) that took 70 to 150 s. A nearly full shard that was being overwritten ran out of room, folded nothing, and failed its puts.

**Why cleaning waited.** The retired copy's index points into segments, and nobody can reach it to say that a record has moved. If the heir crashes and that copy wakes, its slots would lead into freed memory.
Stale clients of that copy were not the reason. Their leases ended before the shard served again, a record in reused memory fails their checks, and their appends meet the fence. They can still release a claim there, so a slot of that copy is changed by CAS, and keeps its claims.

| option | verdict |
|---|---|
| Give the retired copy up when room is short | It was [tried before](keeper-lanes.md#folding-while-the-index-is-copied). One pause and one crash would lose the shard. |
| Let folds use the room of the rebuild | By arithmetic it adds two or three segments. The debt must be cleaned away afterwards, so the stall only comes later, and protection with it. |
| Log each slot that a cleaning moves, as folds do | That is 20 bytes for each live record. With records of 56 bytes and a tenth of garbage, a note takes three times what the cleaning frees. Two notes of one version would also need an order. |
| Log the runs of bytes that moved, and translate the index | It needs that order too, and a pass over the whole index in a pause. |
| **Log only which segments got the survivors** | Chosen. A record tells its key and version, and any copy of it is as good as another. So a revival reads those segments and points the slots at what it finds, with the code that takes records back. Order, repeats and reused ids do not matter. |

**Garbage that nobody sees.** Live bytes are counted on a complete checkpoint, and at an `m` of 1 there is none in that time. Cleaning then used up the garbage that it knew of, and stopped as before. A logged record says whether its slot was full, so the keeper now assumes that overwrites and deletes hit all segments evenly. It acts on that guess only when memory is short. With a few hot keys the guess sends cleaning to cold segments first, which wastes one pass.

**Costs.**

- If the retired copy does become the home, its pause includes reading what was cleaned since, which can exceed 10 s at that size. That takes two servers out within one copy of the index, and a shard that was short of room. So a shard with room still does not clean in that time.
- That revival waits while those segments have too few blocks up. If they are lost for good, slots that point into no segment are marked as lost. By reading, one that points into a reused id answers "lost" until a scrub marks it.
- Cleaning shares the links with the copy of the index.
- It needs level 5, since a keeper of 0.4.0 would pass over such a note.

**Still open.** Fold notes stay in the log until the index is copied. By arithmetic 10 million overwritten keys fill a log of 256 MiB, and a third as many fill the part that writers keep out of.

## At full size

One shard had 62.5 million small keys in 96% of its usable room, and a keeper with a link of 1 Gbit/s, on a busy machine. Its standby was killed. Each row is one run. With no fault the higher load passed, while cleaning moved 11 MiB/s of the 13 that it could.

| keeper | overwrites a second | garbage at the crash | the index copy | outcome |
|---|---|---|---|---|
| With this change | 80,000 | 631 MiB, about all that fits | about 75 s | **3.7 million of 20 million requests failed,** from 58 s after the crash to the end. None was wrong. |
| With this change | half as many | 636 MiB | about 75 s | None of 24 million failed, and the longest took 86 ms. |
| Without it | 80,000 | 261 MiB | about 62 s | None failed. It had 370 MiB more room, so this is no comparison. |

**So the bug is narrower, and not closed.** Cleaning moved 5 MiB/s beside the copy, and 9 beside the count that follows. From reading, each of its parts waits for a step of the copy, which holds the slots' lock. During the count the keeper's link was three quarters used.
More for cleaning would delay protection, and was not tried. No run had the old keeper with the shard at its limit.

## Where it meets other features

| it meets | the rule, and its test |
|---|---|
| The revival | A victim is freed only after its note is on every copy. `APausedHomePointsIntoCleanedSegments`, `APausedStandby…`, `TheKeeperDiesAsItFindsTheSurvivors`. |
| A cleaning that is half done | It starts again after a replay. `Survivors.CleaningStartsAgainAfterAReplay`. |
| An interrupted fold | A copy that only the retired index may point at is moved too. `Survivors.ACopyThatOnlyARetiredIndexPointsAtIsKept`. |
| A third server out, an accepted loss | `TheSurvivorsAreOnASilentServer`, `TheSurvivorsAreLost`. |
| Expiry | The reaper already leaves its frames in the log in that time. |
| A rehash, a split, a change of group | They still wait for the copy. |
| Clients, the archive, transactions | A cleaning changes no version, and log readers pass over notes. In the profile `full`, 5 of 300 seeds revive such a copy. |
