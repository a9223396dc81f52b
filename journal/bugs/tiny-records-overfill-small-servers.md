# `tiny-records-overfill-small-servers` and `full-shard-reports-no-usable-bytes`

**Found by** the runs that tried [the fix for an index that outgrew a full cluster](index-outgrows-a-full-cluster.md). The first name is for the part that stayed open. [capacity.md](../capacity.md) has since ended it.

**How it showed.** After a flood of tiny records on servers of 128 to 256 MiB, `usable_bytes` ended far below the live bytes, or at 0. There were two causes.

## The figure of a full shard

**Cause.** An overfull shard scaled its live bytes by the room that it had with its present keys. If those are close to a resize, room is kept for a second index, and on small servers that leaves none. But a few deletes would end that.
0.3.0 had the same sum, and mostly hid it by growing the index. Since a growth that gains nothing is left out, a slow load of 150-byte values ended there every time. So this was a regression: 0% of the live bytes, where 0.3.0 reported 78%.

**Fix.** The figure is the largest share of the present data that fits the room which that share would leave, as it is for a shard that is not full. The script now sees 98%. Only the report changes.

**Tests.** `Room.UsableBytesOfAnOverfullShardCountOnTheRoomThatFewerKeysLeave` and the second script.

## The overshoot

**Cause.** A log of 16 MiB holds about 200,000 tiny records. Writers are held back by the bytes that folds have added, and before the first fold there is no such figure. Nor does it count the index that the keys will need, each extent of which costs a small shard a segment.
Writes in the log are confirmed, so the index grows for them, and the quota can fall to 0.

| servers of 128 MiB, 8-byte values | 0.3.0 | 0.3.1 |
|---|---|---|
| 3+2, two shards: keys taken | 162,000 to 376,000 | 343,000 to 376,000 |
| runs that ended at 0 usable bytes | 4 of 6 | all 9 |
| 4+1, one shard: keys taken | 843,000 to 1,028,000 | 990,000 to 1,025,000 |

The worst case is the same, but it is more usual now. The likely reason is that 0.3.0 sometimes refused the load early, which was the other bug. Most of these runs were made before the fix above.

Five flooded clusters, of three codes, lost the `m` servers with the most copies. All 2,000 keys that were sampled in each were right. Deletes are taken throughout, and bring the room back. That took 70% of the keys, and takes 20% since [a full shard shrinks its index](when-an-index-shrinks.md).

A fix would have to hold writers back before anything has been folded, by a guess at their keys. That would slow the start of every bulk load, so it was not tried.

**Test.** The first script.

## The figure again

**Found by** the soak, in which the first script saw 42% in two runs of two.

**Cause.** The flood took no more keys than before. But berths had come to go by the neighbours' copies too, and the figure still shrank only the shard's own index for fewer keys. So a neighbour's one extent too many halved it.

**Fix.** For fewer keys, the neighbours' copies are taken to shrink by as much as the shard's own. Only the report changes.

**Test.** `Room.DeletesFromAnOverfullGroupShrinkTheNeighboursCopiesToo`, and the script.
