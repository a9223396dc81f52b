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

## Committing a run of writes together

**Problem.** In Redis's order a connection made one write each four round trips, so pipelined `SET`s ran at a tenth of one Valkey server.
Commands that take effect at one instant are in order too, so with transactions a run of them can share its round trips.

Thousands of `SET`s a second, for 50 connections, pipelines of 64 and 100-byte values, as the range of three runs on a quiet machine.
Valkey made 660 to 1,080.

| design | 500,000 keys | 1,000 keys | `--pipe` of a million keys |
|---|---|---|---|
| one write at a time (f71b799) | 83-90 | 91-99 | 3.5 to 4 s for each 10,000 |
| runs of plain puts that wait for each other (one trial on a busy machine, not committed) | 114 | 0.1, with timeouts | 14 s |
| runs get one try, and halve on a conflict (4279396) | 357-387 | 49-52 | 8.1-9.5 s |
| the same, but below 8 commands 128 single writes follow (e3b5a02) | 348-381 | 60-65 | not timed again |
| `--unordered` | 900-1,070 | 1,100-1,240 | 5.5-6.5 s |

**A wrong guess.** Plain puts read nothing, so I expected a transaction of them to have no conflicts. They meet each other's intents instead. With
3,200 keys held among 1,000, every transaction gave way to another and started again. The library now has `one_try`, which tells the gateway at once.

## Merging the runs of all connections

**Problem.** On 1,000 keys the runs of different connections aborted each other, and were a third slower than no runs at all. Plain puts that take effect at one instant
can be merged, whoever sent them. So runs now wait in one queue, and any thread commits several as one transaction. A table of keys keeps the threads' groups apart.

Thousands of `SET`s a second, for 50 connections, pipelines of 64 and 100-byte values. Each is one run of 2 or 3 s on 12 cores. Valkey made 650 to 1,430.

| design | 500,000 keys | 20,000 keys | 1,000 keys | 10 keys |
|---|---|---|---|---|
| a transaction for each run (e3b5a02) | 338, 365 | 161 | 72, 90 | 27 |
| a thread takes every run that it can | 150, 184 | | 280 | |
| a group ends at 384 keys, unless a run mostly repeats them | 360 | 218 | 140 | 1,099 |
| a group ends at 384 keys, but takes runs that would wait for it (chosen) | 319, 321 | | 242, 263 | |

Without a bound, one large group blocked most other runs, its thread then took those too, and half the threads sat idle. Bounds of 64, 192 and 768 keys gave 195, 290 and 304
on 500,000 keys. Two groups in flight on each thread gave 328, and eight gave 287. Two gateways with 25 connections each made 302 together, against 297 before.

**A wrong guess.** I expected larger groups to raise the rate on many keys too, by sharing the anchor's round trips. They did not. A key costs the gateway about 13 us of CPU
either way, against 6 us for a plain put, and the home server's one thread was 80% busy. With keys that never met, the rate was still only 396.

**Large values.** A transaction logs a value twice and the old value once, so a pipeline of large `SET`s was slower than no pipeline. Thousands a second, with pipelines of 16:

| value | 1 connection, singly | in runs | 8 connections, singly | in runs | 50 connections, singly | in runs |
|---|---|---|---|---|---|---|
| 4 KiB | 2.0 | 10 | 7.9 | 27 | 44 | 30 |
| 16 KiB | 1.5 | 3.9 | 11 | 16 | 31 | 19 |
| 64 KiB | 0.9 | 1.5 | 4.0 | 3.3 | 8.2 | 4.0 |

Single writes win once the size times the number of writing connections passes about 160 KiB, so that is the rule.

**What is missed.** The goal was Valkey's rate, and ordered `SET`s reach 0.3 to 0.5 of it. Only one write for each key could be level. That would mean claiming and logging a run at once, and
then sending its publishes in order on one connection. It has not been built, because it changes the protocol. A publish fails whenever a keeper has just moved the key's
old record, and those behind it would already be visible. A failover could also replay a later write before an earlier one is published.

**Where the time goes, on an idle machine.** Earlier trials shared their cores, so they were repeated at `8b0d51f`, with 100-byte values and 500,000 keys. Each is one run of 2 s. Valkey made 1,270 thousand a second.

| variant | thousands a second |
|---|---|
| As it is: 8 threads, each with one group in flight, which ends at 384 keys | 598 |
| Two groups in flight on each thread; four | 559; 437 |
| Groups end at 128 keys; the same with three in flight | 517; 545 |
| 4 threads; 16 | 472; 532 |
| `--unordered` | 1,499 |

**A wrong guess.** I expected groups to abort on the intents that earlier ones had yet to finish. No group in these runs met a conflict. A group takes 12 steps: five for the anchor's intent, five for the other intents and two for the
commit. An unordered put takes about five. A key costs the gateway 7.8 us against 3.9, and the home and the standby 3.5 against 1.3. With two writes for each key, half the unordered rate is the ceiling, and the gateway is at four fifths of that.
A private anchor key with a known version would save the first five steps, but scans and `DBSIZE` would have to hide it, and the previous group's finishing already fills those steps. It was not built.
