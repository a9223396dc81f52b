# A restore outgrew the index that had held its keys

**Found by** an independent test of the operator's tools. Release 0.3.0 passes the script, but failed in the same way with values of 200 bytes.

**How it showed.** A cluster at 99% or more of `usable_bytes`, with values of 50 to 400 bytes, had a power cut. After `accept-loss`, the restore stopped just short of its end, and every key went on answering "lost".

| cause | fix |
|---|---|
| A file lists keys in the order of their buckets. Inserted like that, the keys of one bucket come all at once, and the last ones find their second buckets nearly full too. A few found no slot, which forced the growth that had been [put off as too dear](index-outgrows-a-full-cluster.md). | A restore goes through the file four times, and takes every fourth key of a block each time (`Reader::Order::kMixed`). |
| If the restore began a few seconds after `accept-loss`, the empty index had shrunk. It then grew by other steps, to 1,096,496 slots where it had had 1,048,576, and the room fell from 44 MiB to 34. | A shard that awaits a restore shrinks its index only if it is full. |

The quarter of a log that is lent to a restore covers a load that overshot. It cannot cover a larger index, which cost a quarter to four fifths of the room on these small servers.

A model of the inserts gave these shares of the overflow area, in an index of a million slots. At 0.1 a keeper grows the index.

| order | 77% full | 83% full |
|---|---|---|
| random | 0.004 | 0.05 |
| the file's | 0.15 | 0.49, and 130 keys without a slot |
| 16 random blocks at a time, mixed | 0.12 | 0.44 |
| two passes | 0.02 | 0.15 |
| four passes | 0.003 | 0.04 |

**Tried, and not enough.** Lending the room of an index that is an eighth smaller passed 1 run of 3, and that of the tightest index 2 of 4. Shuffling whole blocks let the restore end, but left the cluster full in 3 runs of 4.

**Cost.** A restore reads and checks a file of values under 4 KiB five times, and not twice, which matters if the file is larger than the page cache. On a busy machine, the median of three restores went from 1.06 s to 1.39 s for 74 MB of 100-byte values, and from 0.89 s to 0.98 s for 306 MB of 1,200-byte values.
A backup with far fewer keys than the shard had may wait a few seconds for the index to shrink.

**Still open.** After a loss of blocks alone, the index doubles for the given-up slots, is [made again without them](restore-after-a-loss-needs-room.md), and grows from there. Nothing remembers its earlier size, and keeping that would change the view's format.
The restore stopped in 2 runs of 10, and in 2 of 8 before this fix, so `tests/repros/restore-of-lost-blocks-outgrows-its-index.py` fails only now and then. After two servers had been added to the six, a second restore ended.
A newly created cluster grows its indexes afresh too, so give it room to spare.

**Tests.** `tests/repros/restore-outgrows-its-index.py`, `BackupFile.MixedOrderHasEachEntryOnceAndKeepsNeighboursApart`, and the story `AnEmptyIndexAwaitsItsRestore`.
Clusters that were filled until they refused, with values of 50, 100, 200 and 400 bytes, each got all their keys back in an index of the earlier size.
