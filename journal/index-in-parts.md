# The index in parts

## The problem

[The rehash](index.md) moved a shard's whole index. It took a second for each million keys and 44 to 77 bytes of the keeper's memory for each, and any new epoch or keeper threw it away. With 19.6 million keys, one crash
stopped puts for 25 to 29 s (`tests/repros/keeper/crash-restarts-index-growth.py`). The goal is 156 million keys a shard. The inserts that waited also used up their client's allowance, so saves of existing keys were refused.

## How to swap a part

| option | why not |
|---|---|
| Freeze each old slot by CAS, and let clients follow a forwarding mark | It needs no pause. But every step of a write gets a new case, and so do replays and checkpoints. The list of parts would live outside the view, so a failover would need a second agreement on it. |
| **The fence, seal and commit of the old rehash, for a few tables at a time** | Chosen. A write is as it was, but asks for the epoch of its slot's part where it asked for that of the index. The price is a pause for each step. |

Only the second was built.

## How to cut the index

The figures are arithmetic. A rehash reads the start of each key's record, so the moves for each key are what growth costs.

| option | load at rest | moves for each key | why not |
|---|---|---|---|
| Split a part in two | 41% to 83% | 2 | Small keys would take an eighth more memory on average, and more at the worst size. |
| Two neighbours become three | 55% to 83% | 3 | The same, by half. More neighbours make a step large again. |
| Choose the part by the fingerprint, which the slot has | | | An old index could be carved without reading every record. But with 128 parts, 8 bits would be left to tell keys apart, and one cold get in 20 would read a wrong record. |
| **A sweep that fills whole extents from whole tables** | 75% to 83% | 3 to 4 in a load, 10 in a trickle | Chosen. |

The step that made this simple was to give a part many small tables, each of which is an index of format 3 by itself. A rehash then takes any run of tables and makes parts of any density, and a part that it stops in just loses its first
tables. No live table ever holds a stale key. The same tables are the unit of a scan, so a cursor is a position and an offset, and a move costs it one table.

A table's load varies by about 1/sqrt(keys), and a rehash wastes half a table of its last extent. So a part of 2 MiB has 8 tables of 13,000 slots, and one of 64 MiB has 103 of 32,000.

Positions are the bits of the scaled hash just below the shard. If a shard is split in two, each child has one half of the positions in order. It doubles each `begin` and `width`, and only the table across the middle must be rehashed.

An index of format 3 cannot be carved, since a key's second bucket may be anywhere in it. So it is moved whole once more, at the time when the release before would have done so too. Doing that at the upgrade was dropped, because all
of a keeper's shards would take their memory at once.

## The slot stays as it is

More bits of the hash beside each slot were to serve two ends: growth without reading records, and a key's identity for [a put in seven messages](seven-messages.md). That may cost 16 bytes a key, which is 6 a slot in two copies at 75%.

**Wrong guess:** that the same bits serve both. Growth needs the position and the tag, 49 bits. Two keys in one bucket already share about 25 of those at the goal's size, so with the fingerprint they would be told apart by 39 bits.
At 5 million writes a second that is a wrong key within days. Bits that only keepers write must also name the version, or a new key in the slot would be taken for the old one. The tag that the models of that put found safe is a hash of key, slot and
version, and says nothing of position.

So the word and the anchor are unchanged, and growth reads records. It is not the limit: see below. What was settled is how a slot gets more:

- A tag for the new put goes behind a part's anchors, and a tagged field of `IndexPart` says that the part has them. One sweep gives them to a running index. Until that put exists, nobody pays 13 bytes a key for it.
- A pending record of a transaction is marked as annotated and expiring. Readers, writers and scans then fetch all of it, and find the guard there.

## The model

`tests/keeper/index/move_model_test.cpp` was written first. It has two parts, two moves of which the second reuses the first's slot number, two writers, folding and a failover, in 80,924 states. Each of seven rules is needed. Three are new:
a replay must keep the frames of parts that stayed, a doubt must outlast the move of another part, and a hint must not be followed into a table that has gone, whose bytes still look right.

It has no damage. Reading the code showed what it missed there: a frame has its key's tag under a check, but not its position. Folding would have looked for a damaged key in the wrong table, and dropped a live record.

## Counts

The old rehash had the checkpoints counted afresh, since they then hold keys that no fold has counted. That takes 9 s for 80 million slots, and would never end during a sweep. So a rehash also reads the counted checkpoint of its
tables, and corrects the count by the difference. Counts, scrubs and accepted losses go by position, so a rehash does not undo them. A count starts again only if a rehash ends while the count is among its tables.

No rehash begins while a new standby is filled, because the retired copy could not get the new parts. The copy takes about 30 ns a slot, so even 400,000 inserts a second add only 1.2% to the load meanwhile, at any size.

## Slowing inserts

An insert that finds its buckets full waits for the sweep to reach its table, and a sweep's length does grow with the shard. So inserts must be slowed before that. The keeper does not know how many clients insert. It therefore publishes
a pace for each, which doubles with every 0.2% by which a part is fuller than it may be at its distance from the sweep.

**What failed.** The first pace went by the folded keys, and allowed 2% more load over a whole sweep. One fold is 1.2% of an index of 7 million slots, so the pace jumped by 64 times at once, and a batch waited 280 ms.
It now counts the keys in the log too, and spreads all the room that a sweep began with.

At first the inserts that waited counted for nothing in a client's allowance. It then accepted more of them than could end in time, and the story of a burst of inserts failed in 61 of 100 seeds. A client cannot tell an insert
from a save until it has looked, so it cannot refuse only inserts. They now have an allowance of their own, which holds about as many small keys as a client may have in flight.

## Results

These are single runs of `benchmarks/index_growth.py`, at 4+1 with encryption. Other work kept the machine's 32 cores at a load of 60 to 140, and waits reached 56 to 127 ms before any rehash. So they cannot show whether the goal of 50 ms is met.
No request failed, and every answer was right.

| | 20 million keys, on servers of 4 GiB | 156 million, on 16 GiB |
|---|---|---|
| the load took | 145 s | 1,333 s |
| rehashes, and their median and longest pause | 94; 33 and 77 ms | 983; 31 and 68 ms |
| longest wait at the home's death | 262 ms | 1,159 ms, of which the failover paused for 149 |
| longest wait after the keeper's death | 84 ms | 77 ms, and then 4.9 s (see below) |
| longest wait with no fault, of the game and of an insert | 75 and 280 ms | 10.2 s for inserts, while the game waited 31 ms |
| the keeper's peak memory | 442 MB | 492 MB |
| memory after the load, over that at rest | 1.056 | 1.035 |

**What failed in the large run.** At 60 million keys the shard was taken for one whose keys come and go, as its final load of 61% shows. The likely cause is that a sweep keeps some part near 83%, so the keeper samples hundreds of such tables, and one had a crowded overflow area by chance.
The limit fell to 72% at once, and the pace all but stopped inserts for 20 s. Churn now needs a load under 79%, and the pace never starts below the load at which its sweep began. The large run has not been repeated since.

The wait of 4.9 s came when the new keeper began a planned move, which put a second copy of 4.7 GB on the home's server. That server was then dropped as silent. No rehash was under way, and the cause was not found.

## A second run of 156 million keys

It also drained the home and took it back. The machine's load was 110 to 900, and the servers did not take their memory at the start. No request failed, and every answer was right. The load took 1,021 s, with 994 rehashes whose median and longest pauses were 25 and 79 ms.

| | result | target |
|---|---|---|
| Longest wait at the home's death, and at the keeper's | 203 and 82 ms | 1 s is met. |
| Seconds with a wait over 50 ms, and over 100 ms | 578 and 49 of 1,017 | None, which such a machine cannot show. |
| Longest wait in each of two planned moves | 3.7 and 4.7 s | |
| Longest wait of an insert | 7.7 s | |
| The keeper's peak memory in the load, and after it | 709 MB and 1.41 GB | 1 GB is missed. |

**The moves.** Both stalls began 1 to 3 s after a server had started to take a new copy of 3 to 4 GB, into pages that it had never touched. In the second the server was dropped only after 4.7 s, which is the rule for one that answers probes and not its keeper. Probes have a thread of their own. A lightly loaded server has one worker awake, and only that worker called for another, between two turns. So one stuck turn stopped the whole server, which a test now shows. Each probe now wakes a worker if none is watching.

What held that thread is **not proven.** A first touch of a huge page takes 1 to 4 ms on this virtual machine, and at worst 62 ms in a test of its own. The kernel counted no compaction. The run has not been repeated with the fix or with `--prefault`.

**The inserts** waited after three copies of the index in a row. No rehash begins during a copy, so the likely cause is that the load had used up the room.

**Memory.** One step of cleaning takes 16 MiB, which is 350,000 tiny records, and it read three buckets for each in one message, on each of six threads. With 14 and 39 million keys that took the keeper to 1.8 and 2.4 GB once it was idle. Slots are now read 32,768 records at a time, as in this run. The rest probably needs a step that is limited by its records too.
