# Three faults at four and a half billion keys

The run had 40 to 50 separate servers, 80 shards of up to 57 million small keys, logs of 256 MiB, and 17 keepers on links of 1 to 2 Gbit/s. Each finding says whether it was seen, computed or guessed.

## 1. Writes failed for minutes with "the log is full"

**Seen.** Two servers were found slow, a minute apart. Four shards lost their home and four their standby. Exactly the latter four (22, 29, 31 and 38) then showed 0 keys, and three of them stopped folding. Each of the three folded again in the very sample in which its count of keys came back, 225 to 265 s after its failover. Until then it had copied its index twice, in 70 to 97 s each, and then waited for the count.

**The chain.**

1. *A drain reshuffled the keepers.* It made the group smaller, so the spec sent shard 39 to another group, and 5 s later back. `divide_shards` depends on every shard's group: computed for that one change, **60 of 80 shards get another keeper**. So these shards had the same keeper before and after, but a new term with an empty memory. Keepers log no claim, so this step is inferred. A slow standby's drain in a cluster of one group lost no estimate in the simulator.
2. *The census was only on the standby,* which had just been dropped. An heir has one from its time as a standby, so the shards that lost their home kept their figures.
3. *With no estimate, garbage is lent no room and is not cleaned.* A shard whose segments exceed its quota by one segment is overdrawn, and folding waits for cleaning. That lasts until the new standby has been filled and then counted. The run's numbers of segments were not recorded (the group averaged about 27 of a quota of 29), so this step rests on elimination and on the simulator.

**The first guess was wrong.** A new keeper does not count before it folds, and moves did not starve folds. A keeper's death alone is harmless, since its successor reads the census. It takes a new keeper, no complete standby, and a shard near its quota.

**The fix** saves the census on the home too, where a new keeper already looked for one. It is about 24 bytes a segment in each fold, and changes no format. The story is `ANewKeeperHasAnEstimateWithoutAStandby`. A trial story filled a shard, overwrote its keys, and killed the keeper with the standby. These seeds did not fold before the index had been copied:

| filled to | without the fix | with it |
|---|---|---|
| 85% | 32 of 40 | 0 of 40 |
| 92% | about 94 of 100 | about 17 of 100 |

In 3 more seeds at 92% the shard was full before the fault. The trial was not kept, since its verdict depends on where cleaning happens to stand.

**Still open.**

- **Nothing is cleaned while a dropped copy is retired,** which lasted 70 to 150 s at this size. A shard that is overdrawn then, or becomes so, folds nothing until the index has been copied. One server's death is enough, if a shard is nearly full and is being overwritten. That is the last column: letting such shards fold removed all those failures. It was not adopted, because those folds would take the room that the rebuild needs. At level 5 such a shard [now cleans](cleaning-beside-a-retired-copy.md).
- Fold notes stay in the log for that time too, about 20 bytes for each folded record. By arithmetic, 10 million fill a log of 256 MiB. That was not seen.
- At level 4 one shard's change of group still moves three quarters of the shards, since keepers of two releases must divide alike. From level 5 they divide the places of equal groups (`Places`). Of 80 shards and 17 keepers, such a change then moves none in a new cluster, and at most 16 in one that has grown. Ignoring the groups would have moved none in either, but would put more of one group on one keeper. A new or emptied group still deals afresh, and so does the upgrade of a grown cluster.
- A drain that was taken back after 5 s cost the affected shards two or three copies of their index.

## 2. Full at 4.01 billion keys

**Computed with the code's own planner, which gives the run's figures exactly:** 128 steps, 93,782,016 slots, and 50.09 million keys a shard.

A new index has 3.93 million slots in 128 tables. `--keys` grows it 24 times in one sweep. A rehash takes whole tables, so one old table becomes 732,672 slots. An extent of 16 MiB holds 639,132. So **every step filled one extent, and a seventh of another,** and the index took 256 extents where 147 would do. The room's own estimate assumes that at most a table of each part is unused.

| on a server of 1,920 extents | extents |
|---|---|
| A copy: 17 for the log and tables, and 256 for the index | 273 |
| Five berths, for the four copies that it holds and one for a failover, and one extent to resize | 1,366 |
| Left for blocks | 554 |

Without one server of ten, each of the others has a block of every segment. So 20 shards get 27 segments each. Five are kept for work and for the log, and a twentieth of the other 22 for garbage. That leaves 167 extents of records, or 50.09 million of 56 bytes, and 4.007 billion in all.

The gap between 636 GB used and 936 GB allocated is mostly those empty parts, and 43 GB of empty logs. The other 352 GB are the fifth berth, the room for a lost server and the reserve. Each wasted extent counts five times.

The rehearsal at a tenth of the size had extents of 2 MiB. Each of its steps filled eight or more, so little was left over.

**The fix** lets a rehash make up to eight parts, if there is memory and it could otherwise leave over an eighth unused. These are the planner's figures, and the target is 62.5 million keys a shard:

| how the index reaches 93.8 million slots | steps | extents of a copy | room beside it for the records of |
|---|---|---|---|
| In one sweep, as in the run | 128 | 273 | 50 million keys |
| In two sweeps, by way of 23 million slots | 214 | 188 | 98 million |
| In three, by way of 9 and 85 million | 338 | 169 | 109 million |
| **In one sweep, with several parts at once** | 22 | 167 | 112 million |

Limiting a sweep's growth lost, since it takes more pauses and still leaves gaps. The cost of the fix is the keeper's memory: by arithmetic about 140 MB for each shard during such a step, where it was 25. Growth of up to 2.5 times is planned as before. The test is `RehashPlan.AnIndexThatGrowsManyfoldInOneSweepFillsItsExtents`. [One group has since run with it](one-group-of-the-fleet.md). The simulator's small geometries do not reach the change.

## 3. The indexes shrank and grew again

**Seen.** 78 shards shrank in 1,946 steps within 105 s. After `add-server` they grew in about 3,200 steps, most of them within four minutes. The pauses had a median of 0.29 s and added up to 1,080 s, which is 14 s for each shard.

**From the code.** A full shard drops its announcement, and shrinks towards 67 million slots. That was right, and each step packed some parts. But a group's berths are as large as its largest copy. Shards 57 and 78 never shrank, presumably because they were a few keys short of full, so their groups gained nothing. In the group in which all shrank a little, the quota rose and no shard was full any more. With new servers the announcement fitted again, so every part that had shrunk was made again, one part and one pause at a time.

**Guessed.** The pauses took only about 6% of a shard's time, so they do not explain the slower load alone. A loader goes at the pace of its slowest shard, and about five of the 80 were paused at any moment. Each step also moved about 400,000 keys over the keeper's link, beside the blocks that moved to the new servers. The pace of inserts may have held them back too, but it is not logged. The load was about 0.8 million keys a second during the steps, and still only 1.3 million after most had ended. So they explain only a part of the fall, and the logs do not show the rest.

Without the second fault these shards would not have been full, and no index would have shrunk.
