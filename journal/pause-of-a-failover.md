# What a failover's pause is made of

**Problem.** A home's death may hold a request up for 500 ms (1 s if it is silent), and a planned move for 250 ms. Nobody knew which step took the time, so the keeper now logs each.

All runs had ten servers at 8+1 and two shards, under `tessera bench`, on a 32-core virtual machine whose load average was over 100. They are single runs, and show the shape and not the best figures.

| servers, and operations a second | pause of a failover | of that, the log's transfer | pause of a move | longest wait: silent home, its return, killed home |
|---|---|---|---|---|
| Prefaulted, logs of 128 MiB, 150,000 | 122 to 141 ms | 66 to 89 ms | 50 to 85 ms | 740, 147 and 469 ms |
| Prefaulted, logs of 128 MiB, 547,000 | 121 to 164 ms | 66 to 115 ms | 96 to 141 ms | Seconds, before any fault too: the machine could not carry the load. |
| Not prefaulted, logs of 256 MiB, 547,000 | 265 to 2,357 ms | 209 to 2,276 ms | 38 to 1,713 ms | 2.5 to 17 s |

The fence, the seal and the commits take 5 to 25 ms each, and the replay under 0.1 s. So only the transfer matters. Without `--prefault` it is slow and erratic, because the new standby's
thread spends it clearing fresh huge pages: chunks lie all over the log, so even a nearly empty log touches every page.

| option | result |
|---|---|
| **Fold eagerly while a move waits for its turn** | Chosen. It is one condition. A move then replays 2,000 to 6,000 records where a failover at the same load replays 10,000 to 20,000. |
| Touch the new log's pages before the fence | Built and removed, in the commits "Touch a new copy's log before a planned move pauses" and the next. Folding waited meanwhile, no move got its turn in ten seconds, and the next failover met a log with 220,000 records. |
| Copy the closed chunks before the fence | Not built. Every shard that waits for the same turn would copy its log, and all but one in vain. The turn would have to be taken first, with one more commit. |
| Give the new standby its log after the shard serves again | Not built. It would leave only the read in the pause, but a retired copy could no longer be merged with that log. It needs a model first. |

**Overload taken for death.** A worker called a server down once its own connections had been silent for eight times `silence-ms`, although the prober still reached it. A home that was busy clearing
pages was failed over so, twice in one run. A new connection now gets at least five seconds.

**What still grows with the data.** If the heir crashes before its new standby has an index, the next failover takes the index from the retired copy while the shard is paused. That now moves in eight lanes, which has not been timed.
