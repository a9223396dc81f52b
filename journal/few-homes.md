# A group's indexes share few homes

**Problem.** In the starting design every server is some shard's home. A tick of the main job has about 30 writes to
distinct keys, so each of its four rounds goes to all 8 servers: 32 messages. Valkey's tick takes 8, and 8 more for
replication. Over bare TCP, with no store behind them, 32 messages cost 1,215 us of CPU, and all of Valkey's tick costs 1,870.

The protocol does not need an index to be where the blocks are. If a group's shards all have one home and one standby, only
the round that reads records fans out. Which servers hold parity then matters too: see `parity-on-standbys.md`.

| `homes` | messages a tick | operations per CPU-second | get p99 | write p99 |
|---|---|---|---|---|
| **1** | 11.1 | 167,000 | 2.6 ms | 4.2 ms |
| 2 | 14.5 | 163,000 | 2.0 ms | 3.0 ms |
| 8, with 8 shards: the starting design | 32.9 | 100,000 | 5.8 ms | 8.8 ms |

One 5-second run each on a quiet 32-core virtual machine, at 793d1cf. Runs of one build differ by about 10%, so 1 and 2
cannot be told apart. All three are the same code: `tessera tune --homes N` moves a live cluster between them.

**What it costs.** The home is one thread, and sees every request of its group. It limits the group's throughput, and its
death pauses all the group's keys and not an eighth of them. A cluster that is near that limit should raise `homes`; at
such rates a message carries many verbs anyway. Indexes also spread by themselves when they would take a third of a
server's memory. A lone get of a known key still takes one round trip, but now two messages, to the home and to a block.

**Wrong guess.** That 11 messages against 32 would be enough for twice Valkey's work. See `main-job-cpu.md`.
