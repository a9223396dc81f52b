# A crowd of writers over long round trips

**Problem.** In [the fleet](where-the-time-goes.md), 1,800 clients wrote to each of 80 shards, over round trips of 50 ms and more. They were told that the log was full while it held few bytes, and a load gave up.

## How it was reproduced

The simulator has at most 160 machines. So the trial had 113 writers, and a sixteenth of the log, of the writers' first reach and of the folds' sizes. Units kept their 16 KiB. Each figure is of one seed, and the commit "Trial: a crowd of writers at a sixteenth of the size" has the switches. It showed three causes.

1. **Folds counted the room of chunks, and not their bytes.** A fold takes a dozen round trips, and took at most 2,048 units however empty they were. Each writer takes one a second.
2. **A distant keeper's folds were too small in any case.** They took a third of what waited, and at most 32 MiB.
3. **Takes collided in a log that looked empty.** A take that fails gives back what it got. So the reach, which grew only when a look found half of its window taken, stayed at 32 MiB.

## What each change gains

Cells give failed puts and the p99 in seconds, of puts of 1,200 bytes. The burst is 16 puts of 4,000 bytes from each writer at once.

| change, alone | 3 a second, round trips of 140 to 280 ms | 3 a second, 300 to 600 ms | 8 a second, 140 to 280 ms | a burst, 140 to 280 ms |
|---|---|---|---|---|
| None | 0, 2.9 | 281, 10 | 30, 9.6 | 0, 6.1 |
| **A fold counts bytes used** | 0, 2.0 | 6, 7.2 | 8, 8.2 | 0, 6.1 |
| **A sparse writer in a crowd keeps its chunk for 3 s** | 0, 1.9 | 0, 5.7 | 15, 8.4 | 0, 6.2 |
| **A lost race doubles the reach** | 0, 3.0 | 402, 11 | 53, 9.9 | 0, 4.2 |
| Only a second one does | 0, 3.2 | 292, 10 | 32, 9.7 | 0, 4.8 |
| **The reach, and a first try from a random free unit** | 0, 2.9, with 29% fewer races lost than by the reach alone | 476, 12 | 59, 10 | 0, 4.3 |
| A writer that loses races asks for less until it wins some | 0, 2.9 | 263, 10 | 40, 9.5 | 0, 5.9 |

The next rows add to the four in bold. There the reach doubles only if a write has waited, because takes ahead of need lose races in the main job too.

| change | 8 a second, 140 to 280 ms | 20 a second, 70 to 140 ms | a burst |
|---|---|---|---|
| None | 20, 8.2 | 0, 4.8 | 0, 5.7 |
| A hurried fold does not ask for dead frames | 0, 5.3 | 0, 3.8 | 0, 5.7 |
| A distant keeper takes all that waits, up to 32 MiB | 2, 6.6 | 0, 4.7 | 0, 5.7 |
| **The same up to 64 MiB, and a third of the log** | 0, 2.4 | 0, 1.8 | 0, 5.7 |

With the last, asking for dead frames cost nothing, so it stays. A keeper is distant if its home's quickest recent reply took over 20 ms.

The trials went by the latest round trip, which includes the keeper's own delay. A starved keeper then took itself for distant and made larger folds, and [bursts of inserts](bugs/burst-of-inserts-is-late.md) failed twice as often. With turns of up to 160 ms, 37 seeds of 150 failed before these changes, 76 with them, and 36 with the quickest reply. So a near keeper whose home is only sometimes slow keeps the smaller folds. The tables were not measured again.

## A load that never lets up

Each writer here keeps so many puts of 4,000 bytes in flight for 20 s. Cells give the puts that failed, of 8,000 to 18,000.

| build | 16, round trips of 70 to 140 ms | 16, 140 to 280 ms | 48, 70 to 140 ms |
|---|---|---|---|
| Before | 459 | 1,522 | 2,902 |
| With all in bold | 31 | 777 | 1,792 |
| **And each try after the second asks for half as much** | 8 | 438 | 1,454 |
| Each after the fourth | 3 | 584 | 1,458 |
| Runs that are aligned powers of two | 25 | 958 | 1,731 |

**So such a load can still fail.** What 1,800 writers hold in flight is then 115 to 350 MB for a shard, which a distant keeper takes 4 to 10 s to fold. Clients would have to accept less, or folds would have to overlap.
`ACrowdOfDistantLoadersNeverLetsUp` is expected to fail so, with 30 writers and a log of 256 KiB. Three pass in `AFewDistantLoadersNeverLetUp`.

**Wrong guess.** That lost races were the main cause. A wider reach alone made the steady loads worse, since more empty chunks then waited for the same folds.

## Costs, and where it meets other features

All that changes is who takes which units and when they are folded, so no rule of safety does. Clients change their ways only once their reach has passed 32 MiB.

- A long chunk has the flag for slow writers, which keepers of 0.4.0 know. A dead client's is cut after 12 s, and after 4.5 s if a large value waits for it. A keeper of 0.4.0 may then cut a live writer, which costs it a connection.
- Its records stay 2 s longer in the log. A fence closes it like any other, and the archive reads open chunks.
- A distant keeper's fold takes up to twice the memory, and a failover can wait for that fold.

On one machine the main job sent 30.0 messages for 1,000 operations, against 29.8 to 30.0 before. Under 220 clients with ticks of 972 it was 11.8, 12.2 and 13.2, against 11.7 to 11.9. The host was slow in the last two of those, and their build also had a trial of smaller slices.

The stories are `ACrowdWritesLittleOverLongRoundTrips` and `OneFoldTakesManyEmptyChunks`. The other changes have only the trial's figures.
