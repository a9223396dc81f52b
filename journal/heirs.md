# What an heir is spared

**Problem.** With ten shards on ten homes and narrow links, a server sent 105 Mbit/s before a crash. Afterwards the heir sent 213, which was 85% of its link, and the others 160.

A home's shards already have different standbys, so with several shards to a home the load spreads. One shard cannot be divided, and its heir has two homes. But it also was the next in line for the standby that had died, and it held as much data as any other.

| option | verdict |
|---|---|
| **Lost copies are made up for from the other end of the seats** | Chosen. The heir gets no new standby, and no copy moves that the death has spared. |
| **An heir with more than its share takes the parity of new segments** | Chosen. Busy keys are rewritten soonest, so their gets leave it first. It costs nothing to move. |
| Move the heir's other standbys away | Not built. Each move pauses a shard for its log's transfer, which takes 1.4 to 3 s on those links. |
| More shards than servers | It works today, and each shard costs every writer an open chunk. |

The tests are in `berths_test.cpp`. The gain on real links has not been measured.
