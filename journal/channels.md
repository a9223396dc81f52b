# Watches, channels and blocking pops

Nobody could be told of a change. Of the Redis libraries that a game studio would try, Colyseus, Socket.IO, Celery and bee-queue all stopped at that. A memory server cannot call anybody, and no logic may go into one, so everything here polls.

## What was chosen

A prototype had shown that a get with `if_changed`, repeated each millisecond, delivers in 1.0 ms (p99 1.7 to 2.0), costs the client 6 to 7% of a core and the home 3 to 4%, and loses nothing when the home is killed. At 5 ms it took 3.1 ms, and 2 to 3% and 1%. So the protocol did not change.

**A watch or a listen is one request with one result.** The other way was a subscription that lives in the client and yields many results. That breaks the rule on which all three bindings rest. It also loses messages in silence whenever a result is dropped: at a Ctrl-C, a cancelled task, or a store that is discarded for lack of memory.
With a position that the caller keeps, none of those loses anything. The gateway needs no queue for a slow subscriber either, since it simply does not ask. The price is that a wait cannot be called off, and about 3 µs for each listen.

**A ring is a small key, and most bytes lie beside it.** These were weighed, and only the last was built:

| design | why not |
|---|---|
| The latest 256 messages in the ring's key, as in the prototype | Each write and each reading moves all of them, and a subscriber may be only 256 behind. |
| A counter, and a key for each number | A publisher that dies between the two leaves a hole, and everybody waits. |
| A log for each publisher | Nothing is contended, but each subscriber polls every publisher, and a channel has no one order. |
| One ring, which would keep Redis's order across channels | A key takes about 3,000 writes a second, for all gateways together. |
| Older entries in a chain of pages with random names | A late reader must walk it backwards, for each listen again. |
| Pages named by their number, and a body for a batch of over 512 bytes | Chosen. A page's bytes follow from its name, so anybody may write it, any number of times. |

Pages and bodies last 30 s. At 200,000 messages a second that would be 800 MB, so each client also deletes its oldest beyond 64 MiB.

**An unknown write is looked up.** In a failover with two publishers the library often cannot tell whether a write was applied, and Socket.IO does not survive an error from `PUBLISH`. Each entry has a random id, and the publisher knows the numbers that it has offered. A write that changes nothing settles the one in doubt, and the ring then shows the answer.

**Counts are in 256 shared rosters, with a pulse for each client.** One key for each client would be rewritten whole at each subscription, which is quadratic. One key for each channel could not be listed without a scan.

**The messages of a `MULTI` follow its commit.** With the ring among its keys the two would be atomic. But a transaction cannot change archived and other keys together, and its intent would hold up every reader of the ring.

## The gateway's threads

At first each thread published through its own client. The worst figure was then the tail of lone publishers on one channel: a loser of the ring's key backs off, and asks for priority only after 20 ms. Now one thread of each gateway writes each ring. These are two runs each, by turns, with two gateways of four threads, on three cores of a busy machine:

| publishers × pipeline, channels | each thread, a second | p99, ms | one thread, a second | p99, ms |
|---|---|---|---|---|
| 1 × 1, 1, at 200 a second | | 1.6, 1.2 | | 1.8, 1.3 |
| 8 × 1, 100, at 5,000 a second | | 5.6, 3.6 | | 4.9, 3.0 |
| 32 × 1, 1 | 11,100, 12,200 | 32, 31 | 17,300, 22,800 | 8.2, 6.8 |
| 8 × 128, 1 | 302,000, 276,000 | 27, 28 | 297,000, 349,000 | 13, 12 |
| 8 × 128, 1,000 | 93,000, 94,000 | 63, 62 | 115,000, 128,000 | 54, 37 |

The hop costs a lone message about 0.04 ms. A slow script on the writing thread now holds up other threads' messages too. Listening stays on each connection's own thread.

With 1,000 channels the profile is flat: copies take 10%, and nothing else over 5%.

## Beside Valkey

These are three runs of `benchmarks/channels.sh --threads 2`, with two gateways, six servers and the load on three cores of a busy machine. Valkey 9.1 has no replica. Messages have 100 bytes unless stated, and rates are thousands a second.

| publishers × pipeline | channels, subscribers | rate | p99, ms | Valkey's rate | its p99, ms |
|---|---|---|---|---|---|
| 1 × 1 | 1, 1 | set to 0.2 | 1.2 to 2.5 | the same | 0.3 |
| 8 × 1 | 1, 2 | set to 1 | 1.7 to 3.3 | the same | 0.2 |
| 8 × 1 | 100, 2 | set to 5 | 4.1 to 5.0 | the same | 0.2 to 0.4 |
| 32 × 1 | 1, 1 | 18 to 25 | 6 to 7 | 79 to 84 | 1.0 to 1.1 |
| 8 × 128 | 1, 1 | 319 to 349 | 14 | 468 to 598 | 700 to 730 |
| 8 × 128 | 1,000, 1 | 124 to 146 | 35 to 45 | 431 to 545 | 570 to 670 |
| 1 × 16 | 1, 100 | 31 to 46 | 450 to 520 | 11 to 12 | 3.0 to 3.3 |
| 2 × 1, 100 kB | 1, 1 | 1.0 to 1.2 | 8 | 11 to 12 | 0.5 to 0.7 |

Delays of hundreds of milliseconds are publishers that outrun their subscribers. The target of a p99 under 3 ms is **missed** from about 1,000 lone messages a second, and that of 200,000 a second is met only with few channels.
In `benchmarks/idle_gateways.py 60`, sixty gateways of one thread with silent subscribers cost the servers 0.12 cores in all. Each further thread that has subscribers polls too.

## What went wrong

- A review of the first version found three faults. A `PUBLISH` behind a write that had ended as unknown could be heard before that write landed. A flood could delete a body whose entry was still waiting for its ring. And a gateway that stopped left its subscribers counted for 5 s.
- Valkey's own tests showed that a waiter on two lists, woken by the second, passed over the first and over the waiters ahead of it. All 133 of its tests of blocking pops that need no `SORT`, `CLIENT LIST` or the like now pass, with `CONFIG` stubbed in the runner and one thread.
- Two of its tests of channels pass only sometimes, because they expect an order across channels, or between a channel and a pattern. That order is not promised, and is the largest difference from Redis. Timestamps could restore it only for publishers that wait for each answer, which Node's clients do not.
- A mutant that made a watch miss deletes was dropped, because it only makes a story wait in vain, and that does not count as a catch.

## Where they meet other features

Stories are in `tests/sim/client/notice_stories.cpp`. All reads and writes go through `NoticeHost` to the ordinary engine.

| it meets | what enforces the rule | test |
|---|---|---|
| A failover | The engine. `Publisher::look_for_entry` for a hidden fate. | `MessagesOutlastFaults`, `APublishInDoubtArrivesOnce` at five steps, `AWatcherEndsWithTheLatestValue` |
| Its client's death or pause | Bodies and pages expire. Any publisher writes the pages of a crowded ring. `Rosters::tally` strikes out the dead, and each client sweeps a roster every 8 s. | `SendersOfOneMessageKeepTheRingShort`, `OnlyLivingSubscribersCount` |
| An unknown outcome, a caller that gave up | `Publisher::end_overdue` voids a batch that has not been offered. The client's next write of the ring settles the last. `Outbox::add` keeps a message behind an unsettled write. | `ARefusedPublishNeverArrives`, `Messages.*` |
| A request id, `ONCE` | Refused for a publish and a blocking pop. `Batch::finish` drops the messages of a repeat. | `BadRequestsOnChannelsAreRefused`, `AMessageFollowsTheWrites…` |
| The client's other requests | One write of a ring is in flight, and one thread of a gateway writes it. | `MessagesOutlastFaults` |
| An intent | `NoticeHost::read` uses the resolver. Rings are in no transaction. | `AWatchHearsATransactionWhoseClientDied` |
| Expiry, a wrong clock | The get judges it. A page that has gone is "lost", and never empty. | `AWatcherEnds…`, `ASubscriberBehind…IsTold`. No story has a wrong clock. |
| A delete and a new life | A position has its ring's random life, and a subscribe creates the ring. | `ALostRingIsNotTakenForItsSuccessor` |
| Folding, a rehash, a split, a drain | The engine. | The two long stories fold and split. None drains. |
| The archive, a power cut | `has_prefix` keeps rings out. | `AMessageFollowsTheWrites…`, beside archived keys |
| A backup, a restore, a loss | Backups and scans pass over rings. `take_run` makes an absent ring "lost". | `AnAcceptedLossEndsSubscriptions`, `HiddenKeysLastUnseen` |
| A full cluster, overload | Each request passes the budget at its submit, and its writes are charged. A wait counts as load only while it looks. A publish is judged by the shard of its channel's name, and not by its ring's. | `AFloodOfMessages…`. No test fills a cluster. |
| No keeper, no etcd | The engine waits. A watch that has not heard lately is unavailable. | `AWatchDoesNotCallSilenceUnchanged` |
| Programs of 0.4.0 | The planner refuses hidden keys below level 5. A watch stores nothing. | `ChannelsWaitForTheUpgrade` |
| A slow poller, the I/O thread, bindings | One implementation, below all of them. | A ticking client in both long stories, `Notices/*`, `test_notices.py` |
| Encryption, limited rights | They use the same links. There is one user. | |
| Ten times the size | Listeners are found by name, and a large entry is indexed. | `ThousandsOfListeners…` |

## Left open

- A blocking pop, like any write of a contended key, can end as unknown in a failover, and its element is then gone. Celery, bee-queue, Colyseus and Socket.IO met no such error in 30 kills each.
- A batch's body is stored only once the batch before it has been answered. Storing it meanwhile should help large messages and lone publishers.
