# The slowest gets of a tick

**Problem.** With uniform keys or 50% writes the p99 should be no worse than Valkey's, and that of gets is 1.3 to 2.2 times as long.

The tail is not what differs. On a quiet machine the p99 is 1.7 times the median in both stores, and keepers add little to it: 737 µs before
cleaning begins, and 786 after. The whole tick is slower. This is one traced tick of the main job on the newer machine, where Valkey's median
get takes 280 µs from its scheduled start:

| µs | the client |
|---|---|
| 0 to 46 | Takes 242 requests. |
| to 108 | Starts them, and sends the lookups. |
| to 169 | Waits for the home. |
| to 205 | Reads the buckets. |
| to 286 | Sends six messages. Each wakes a server, for 16 µs. |
| to 391 | Checks the records, which have all arrived by then, and sends the log. The last get ends. |
| to 523 | Waits for the standby, and publishes. |

So a get waits for two rounds, and mostly for its own client.

## Designs

They are in 36bac84. These are three runs of each, in turn, on the 32-core machine of `docs/benchmarks.md`, with `--prefault`. Work is in thousands of
operations for each CPU-second. Valkey's runs were between them, and its third is left out: the host stalled it for up to half a second.

| uniform keys | messages a tick | work | median get, ms | p99 |
|---|---|---|---|---|
| **As it is** | 9.4 | 131, 132, 135 | 1.0, 1.0, 1.0 | 3.7, 3.2, 3.0 |
| Remembered records are read in the first round | 11.4 | 115, 117, 122 | 1.1, 1.1, 1.0 | 3.7, 3.2, 3.8 |
| Writes start a step after the gets | 15.0 | 99, 105, 119 | 1.1, 1.0, 0.9 | 3.2, 3.1, 2.9 |
| Two homes | 13.3 | 103, 109, 127 | 1.3, 1.1, 0.9 | 6.6, 3.6, 3.4 |
| Valkey | 8 | 128, 114 | 0.6, 0.8 | 1.7, 2.4 |

| 50% writes | messages a tick | work | median get, ms | p99 |
|---|---|---|---|---|
| **As it is** | 10.6 | 100, 107, 103 | 1.3, 1.2, 1.2 | 3.8, 3.5, 4.0 |
| Remembered records are read in the first round | 12.4 | 85, 97, 94 | 1.4, 1.3, 1.3 | 4.2, 3.9, 3.9 |
| Writes start a step after the gets | 15.8 | 86, 84, 101 | 1.0, 1.0, 0.8 | 3.1, 3.3, 2.9 |
| Two homes | 14.3 | 81, 96, 95 | 1.6, 1.2, 1.2 | 5.3, 3.6, 3.5 |
| Valkey | 8 | 103, 94 | 0.6, 0.7 | 1.8, 2.2 |

**Choice.** None was kept. Each takes the work to about Valkey's or below, and none reaches its p99. Starting writes later comes nearest, and slows the writes.

A full [copy of the index](lone-gets.md) would do no better than remembering every key. That was tried with 4,000 keys and no writes, on the newer
machine: the median fell from 479, 516 and 479 µs to 500, 434 and 442, against Valkey's 365, 332 and 369. The p99 did not fall. A few keys are
always new or changed, and they make the batch take its second round.

Two other sets of runs are not shown, because the machines were disturbed: the p99 of one build ranged from 1 to 15 ms in one, and from 3 to 113 ms in the other.

## Writes that fell out of step

The trace did show a fault with 50% writes. In two ticks of three a shard's chunk ran out before the next was taken, and those writes went round all
the servers a step late. A client now takes the next chunk while a whole tick still fits the last. That made 13.1 messages a tick 10.2, and gained 4% side by side.

**Wrong guesses.** That the tail was the keepers' long transfers, or the queue at the one home.
