# The order of pipelined commands in the gateway

**Problem.** Redis runs a connection's commands one after another. Tessera's client orders only writes to one key, and a
write takes three or four round trips, so a gateway that keeps Redis's order gains nothing from a pipeline.

The first gateway ordered commands only by key, and had a flag for Redis's order. That was the wrong default: an
application that pipelines `SET data`, `SET ready` works on Redis, and then fails rarely and silently here. Clients such as
ioredis pipeline without being asked.

**Options.** Thousands a second, for 50 connections, pipelines of 64 and 1,200-byte values, on one gateway thread for `GET` and
two for `SET`, with 4 cores for everything.

| order | `GET` | `SET` | what it promises |
|---|---|---|---|
| by key (`--unordered`) | 1,030 | 309 | Each key's order |
| one command at a time | about a ninth of that | 119 | Redis's order |
| reads overlap, and are then read again (09927ec) | 676 | 119 | Redis's order |
| the second read asks only for the version (chosen) | 848 | 119 | Redis's order |
| trust the order of the READs in one message | not built | | Redis's order, but only while all keys have one home |
| claim a run of writes together, then publish in order | | not built | Not enough: a publish can fail after the next one was sent |

**Why reading twice is enough.** Versions never repeat, so a read that finds its version again has a value that held for the
whole time between. If the second read began after every earlier command had its answer, then that time reaches past the
moment at which they took effect. One more round trip so confirms a whole run of reads. A read whose key has changed takes
the new answer, and those behind it are asked again. To bound that waste, a round reaches only twice as far as the last one got.

An absent key has no version, and at first each one cost a round trip of its own. It now gets the sum of the versions in its
buckets, which any insert or delete raises. A neighbour's write raises it too, which only costs a further round.

**What it costs.** Writes to different keys cannot overlap, so a connection makes one each three or four round trips, and
the goal of half of Valkey's pipelined `SET`s is met only with `--unordered`. Every command without a key is a barrier in
both modes. That makes `PING` a fence, and means that `HELLO`, `AUTH` and `MULTI` never meet a command in flight.

With `--unordered`, two reads of one key still need ordering, since the first can retry and see a newer value than the second.
The second shares the first one's answer if both had arrived before the first was submitted.

**Threads.** The gateway's own thread is the limit for reads: it was at 94% of a core with no server above 12%. On 32 cores,
2, 4 and 8 threads served 825, 1,331 and 1,759 thousand `GET`s, so the default is now at most 8. Ordered `SET`s stayed at 59 to 79
thousand, and 12 threads with 4 homes did not help them: they wait for round trips.

**Timeouts.** A timeout for each command is not enough. `INCR k`, `GET k` fifty times over would wait 200 s in an
outage, and clients send a command again after 5 s. A deadline counted from arrival fails long pipelines on a healthy
cluster, and the arrival time of bytes still in the socket is unknown. So a command gets its whole timeout, and one that
times out has the backlog behind it refused.

**A wrong guess.** A quarter of the gateway's samples under GET were kernel wake-ups, so I held each batch back until the
one before had ended, to make fewer and larger messages. CPU time for a GET at a pipeline of 16 was 7.0 to 7.4 us with
that, and 7.1 to 7.6 us without. Capping a batch at 128 or 256 requests, for the cache's sake, gave 5.7 to 6.3 us against
5.9 to 6.7 us, and cost the servers more at a pipeline of 64. Neither was kept. The machine was oversubscribed, which
enlarges batches by itself, so a quiet one may give another answer.

**What the checks found.** 60,000 random commands sent to both Valkey 9.1 and the gateway differed in two ways: a repeated
`IFEQ` was accepted, and fmt 9 printed 1e-20 with 20 decimals when asked for 17.
