# What an heir is spared

**Problem.** With ten shards on ten homes and narrow links, a server sent 105 Mbit/s before a crash. Afterwards the heir sent 213, which was 85% of its link, and the others 160.

A home's shards already have different standbys, so with several shards to a home the load spreads. One shard cannot be divided, and its heir has two homes. But it also was the next in line for the standby that had died, and it held as much data as any other.

| option | verdict |
|---|---|
| **Lost copies are made up for from the other end of the seats** | Chosen. The heir gets no new standby, and no copy moves that the death has spared. |
| **An heir with more than its share takes the parity of new segments** | Chosen. Busy keys are rewritten soonest, so their gets leave it first. It costs nothing to move. |
| Move the heir's other standbys away | Not built. Each move pauses a shard for its log's transfer, which takes 1.4 to 3 s on those links. |
| More shards than servers | It works today, and each shard costs every writer an open chunk. |

The tests are in `berths_test.cpp`.

## On limited links

These are Mbit/s from one run of `benchmarks/busy_links.py`, on links of 250, once folds and cleaning took only what the links spare.

| a server sends | to clients | to keepers | of its link |
|---|---|---|---|
| Before the crash, on average | 85 | 21 | 42% |
| The heir, from 10 to 25 s after it | 139 | 36 | 70% |
| Another server then, on average | 112 | 48 | 64% |

**So the heir no longer has twice its share.** It sends a tenth more than the others. Nine servers send clients 1,038 where ten sent 847, and the difference is decoding. The keepers' own links are at 85%, and limit the rebuild.

| build | normal p99, ms | median p99 from 10 s on | seconds over 3 times normal | longest wait |
|---|---|---|---|---|
| Folds and cleaning in bursts | 29.1 | 34.1 | 2 of 45 | 863 ms |
| The same, paced | 9.6 | 31.5 | 30 of 45 | 987 ms |

Each is one run. Pacing made the normal p99 three times better, and left that after a crash as it was, so **the bug stays open.** What is left is probably the clients' own queue. One tick takes 3.5 ms of a link before the crash, and 5.6 ms of the heir's after it. For random arrivals the mean time in such a queue is 4.8 ms at 42% and 12 ms at 70%, and the tail grows faster. That is arithmetic, and no run has tested it.

Dealing the homes out again cannot help while shards are as few as servers. What could help is to read logged records from the standby, or to move the most read lost records ahead of their blocks. Neither was built.

## A death moved an unrelated standby

On real machines, with 20 shards on ten servers, the group's last shard moved its standby 4 s after each crash, and paused for up to 1.2 s on the full links. Copies were placed in the order of the shards, so one that made up for a lost copy took a server's last berth. Shards that the death has spared are now placed first. `ADeathMovesNoCopyThatItHasSpared` had tried only ten shards, and failed with 16, 20, 32 and 40.
