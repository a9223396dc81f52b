# Keepers that read only live bytes

**Problem.** Between machines, links bind, and keepers received a third of all that servers sent. For a write of the main job that was 1,609 bytes of cleaning's victims, of which 1,067 were live, 996 of the log, of which 482 were, and 268 of chunk tables. The target was 1,800 in all, and 1,600 with hot records kept apart from cold ones.

## Results

`benchmarks/keeper_bytes.py` counts whole packets, with ten servers at 8+1, ten shards, encryption and 140,000 operations a second. Figures are bytes for each write.

| build | keepers receive | send | fold | clean | garbage |
|---|---|---|---|---|---|
| Before | 2,845 | 1,700 | 529 | 963 | 23% |
| With all below | 1,912 | 1,821 | 525 | 949 | 20% |
| The same, in a later build | 1,932 | 1,748 | 498 | 804 | 22% |
| That, with dead records read by cleaning | 2,368 | 1,704 | 483 | 860 | 20% |
| With dead frames read by folds | 2,139 | 1,715 | 511 | 905 | 20% |
| With no glances | 2,088 | 1,806 | 527 | 919 | 23% |
| With all, four shards and 200,000 a second, twice | 1,507, 1,540 | 1,435, 1,487 | 472, 462 | 690, 703 | 23% |

Each row is one run of 15 or 20 s on a very busy machine. **The target is missed with ten shards.** Three quarters of the bytes are now live records. By arithmetic, about 180 of the rest are each shard's reads of the chunk tables and the servers' extent tables, which do not grow with the load.

On 32 quiet cores over loopback, keepers took 475, 495 and 499 ns for an operation of the main job before, and 432, 419 and 495 after. The host was slow in the last of those runs. Under 200 clients with ticks of 972 they took 601, 533 and 593, and then 456, 422 and 471, which includes [the growth of the logs](log-sizes.md).

In a wide group those reads grow with shards times servers. With 40 servers, 80 shards and only 64,000 operations a second, keepers received 61 MB/s, which is over 6 KB for each write. Reading the extent tables less often while room is plentiful has not been tried.

## Cleaning

A fold reads each checkpoint slot that it replaces, to count live bytes. If that slot had an older version, the keeper now notes the record's place, length and version, and cleaning reads only its header.

| option | verdict |
|---|---|
| Free a segment when the count says that it is empty, and skip by the notes alone | Not built. The count is an estimate after every fault, and nothing is freed on its word. |
| Skip by the note, without the header | Not built. A checkpoint may point into a segment that has been freed, and ids come round again. A slot's length is also only a class. |
| Read header and key, and then the slot, as for any record | Not built. It doubles the cost of a dead record, and the live index has already shown the later version. |
| A directory in each segment | Not built. It changes the format, and would save the first pass of a new keeper only. |
| **A note counts if the header there has its version** | Chosen. Anything else ends the part, and the old walk reads it whole. |

No checksum covers a skipped header, and one flipped bit in its size could jump over a small live record. So the bytes between the least size that the slot allows and the stated one must hold no record.
That was not enough. An independent test flipped a size so that it ended inside a record, the next part began there, and the segment counted as damaged beyond repair. A part now ends only where a checksum or a noted header has confirmed a record's bounds.
Notes take 12 bytes, and at most one for 2 KiB of a segment. That is 0.2% of the data in the main job.

## The log

The [list of frames](dead-frames.md) is back, behind the stop word. Headers now leave in one plain round. Giving way would have let them use up the time that the bodies need.

## Chunk tables

Both tables were read five times a second, and after every 8 MiB of log. A log that has grown to 512 MiB has tables of 1 MiB, so there they were a quarter of the log's own bytes.

| option | verdict |
|---|---|
| Writers mark a summary of the table | Not built. They take units at random, so most of it would be marked at every poll. |
| Read only the folded entries on the standby | Not built. It halves the bytes, and adds cases to the rules for freeing. |
| Only poll less often | Not built. A burst would fill a small log unseen, and calls would wait. |
| **Glance at 256 entries in place of up to three polls of four** | Chosen. A poll is as it was, so no rule of safety changes. A burst, a reservation or a pace brings it forward. |

Large tables are now read once for 32 times their bytes of log, up to the largest fold. A quiet shard is still polled five times a second, because commands wait for its reports.

## Sorting by age

It was not built. These are records that cleaning moves for each write, in a model of one shard with 20% garbage.

| rule | the main job | the benchmark above |
|---|---|---|
| As now: fresh records apart from survivors | 0.91 | 1.23 |
| Survivors by their age | 0.88 | 1.13 |
| Folds by the age of what they replace: 5, 20 or 60 s | 1.07, 1.05, 1.05 | 2.58, 1.89, 1.70 |
| An oracle that knows each key's rate | 0.88 | 1.17 |
| As now, with a victim's age weighed by the power 0 or 1, for 0.5 | 1.10, 0.88 | 1.23, 1.12 |

A shard of the main job has some 25 segments. Each further open one holds garbage that cannot be cleaned, which undoes the gain. At a fleet's size the same model gave 0.55 for 0.71, so it may pay there. Each open segment would then need room in the capacity, which counts three.

The other target was memory of 1.35 times the live bytes at a fleet's size, with no more traffic than before. That takes about 11% of garbage, where the model moves 1.46 records a write for 0.78, or 1.15 with sorting. Keepers would receive about what they used to, and send half as much again. So the default stays at 22%.

## Transfers in the tail

Of the main job's slowest ticks, 38% ran beside a keeper's transfer. So a trial cut the largest slice from 2 MiB to 256 KiB, in three alternating runs on 32 cores. The p99 of gets was 2.8, 2.4 and 2.5 ms before, and 2.7, 2.4 and 2.5 with it.
Keepers took 532 to 555 ns an operation in place of 374 to 413, and servers 12% more, so it was taken out. That build also had the changes for [crowds](crowds-of-writers.md). Eight times the rounds would explain the cost, but the two were not measured apart.

## An idle cluster

Eight servers, two keepers and etcd at rest woke about 1,130 times a second, and took 50 ms of each second on a busy machine. The servers had 485 of those, etcd 470 and the keepers 175. A profile of the keepers is flat: no function of theirs has 4%.
About ten calls a second cause etcd's share. A trial made each keeper's calls all at the same two instants of a second. etcd then woke 330 and 416 times, against 462 and 476, but the whole took 46 and 51 ms, against 48 and 52. That is within the noise, so it was taken out.
The servers' wake-ups are the probes, pulses, stamps and counts, whose periods set how soon a fault is noticed.

## Where they meet other features

| it meets | what holds, and where |
|---|---|
| A failover; the keeper's death | Notes are in its memory alone. They are made once every checkpoint has the later version (`save_slots`), and a new keeper reads everything. |
| A writer's death; unknown outcomes | A chunk that was cut has no list, and is read whole. A frame is dead by the same test as before, once its chunk is closed on the home. |
| A request id; a key's order | Ids travel in a key's current record, and only what `choose_moves` would have dropped is skipped. No request passes through this code. |
| A transaction's intent; expiry | A note is made only where a fold has replaced an older version (`save_slots`). So a record that a slot still names is read, whatever it holds and whatever the time. |
| A delete, and the same key again | A note counts only if the header there has its version. Tombstones that are current are read. |
| A rehash, a split, a drain | Notes name addresses and not slots. A frame whose slot has moved is read whole (`names_a_slot`). |
| Damage, and lost servers | `Deaths.*` and `AFrameIsSkippedOnlyOnTheWordOfASoundHeaderAndSlot`. Scrubs read every byte. |
| The archive, backups and losses | The stream reads the log itself. A lost slot leaves no note. |
| A full cluster, and overload | No poll is left out while the log is urgent, paced or nearly half full. |
| No keeper, or no etcd | Only a keeper makes or uses notes, and they need no commit. |
| Programs of 0.4.0 | They never look behind the bytes that a chunk has used. Their chunks have no list, and any bytes will do for one. |
| Bindings and encryption | They do not see it. |
| Ten times the size | Notes grow with the garbage, and have a limit. |
