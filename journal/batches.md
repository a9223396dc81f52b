# A tick's gets and puts as batches

## The problem

The main job had stood at about 1.4 times Valkey for three releases. A profile gave the library 283 of a tick's 1,184 µs, where about 100 seemed possible.
[Rows](flat-engine.md) were still an object for each key. A get paid for an allocation, an entry for each reply, a fence and five indirect steps. A put paid for its own READs of the epoch too.

Near the peak a second cost showed. A fifth of the puts found their latch held by a put of the same key. Each looked three times, a millisecond apart, and then claimed the slot, which spoiled the holder's publish. Slower ticks hold
latches for longer, so that fed itself.

## What was tried

A prototype on 0.4.0 came first. Its figures are µs of CPU time for 242 operations, on eight shared cores.

| option | result | verdict |
|---|---|---|
| Gets as a batch | The library took 239, down from 283. | Kept. |
| Gets and puts as a batch | 189. At ticks of 972, 118 down from 191. | Kept. |
| io_uring, in the client or the server | Between 8 less and 12 more. | Dropped. |
| Zero-copy sends from the region | Over 250 more, on loopback. | Dropped. |
| Puts wait in their batch, with looks spaced by age | With 370 clients on 28 cores, 338,000 and 366,000 operations for each CPU-second, up from 291,000 and 307,000. The p99 fell from 112 and 56 ms to 16 and 14. | Kept. |
| A waiting put moves to its client's next batch | 8.6 million a second against 8.5, and a p99 of 222 ms against 206. | Dropped. It had to give the put another deadline. |
| A put is answered at once if a rival has the latch | Not built. The holder has not published, so a get after the answer could read the old value. | Wrong. |

The prototype had a second copy of the commit and of the deed's conditions, and made a request's `Submission` only if it left the batch. That is why it lost deadlines, the note for a failed allocation, archived keys and the order beside transactions.

## The decision

**A batch only reports plain success.** Everything else becomes a `Get` or a `Write`, at the step that it has reached.

- What a key's writes share is `KeyWrites`: the requests, the plan, the number and the logged record. A `Write` and a batched put are both one. So one table keeps each key's order, and a hand-over is a move.
- A batched put keeps its `Submission`. That costs five cache lines, and gives it the deadlines, the admission and the loss marks of any other write.
- A `Commit` has any number of records in one chunk. A lone write is a commit of one. There is no second order of deed, publish and release.
- Only batches take latches now, so that code has left `Write`.
- A batch also claims for a put with a version, and uses held numbers. If all its puts hold one, it takes two rounds, as rows did.
- A batch whose route is being checked waits up to 10 ms for that. At first it went to rows, and an independent test found that a cluster with no lease then batched nothing, and had lost its deeds too.
- A `VerbRun` gives many verbs one entry for their replies. The prototype's missed a notice of a cut in its middle, which left the publishes behind it in doubt for no reason.
- A waiter looks six times, each after its own age, and at most 25 ms apart, or [longer among starved clients](time-at-the-peak.md#what-each-change-gains-by-itself), but never for over half its time. The prototype waited for as long as the latch was fresh, so a dead holder cost 200 ms.

The waiter's rule is that of any overwritten put, and `tests/model/waiter_test.cpp` checks it in 479,000 states. Each of its eight conditions is needed.

## What it gains

These are three runs each of `57bbbf68` and `36ddd238` in turn, by `tessera compare --cases main --only tessera --seconds 6`, on 32 AMD EPYC cores of a shared host. No answer was wrong. Costs are µs for 242 operations.

| load | build | thousands for each CPU-second | clients | servers | messages | p99 of gets, ms |
|---|---|---|---|---|---|---|
| The main job | Rows | 215, 198, 202 | 583, 624, 615 | 423, 464, 458 | 7.2, 7.5, 7.8 | 2.3, 2.6, 2.5 |
| | Batches | 204, 193, 185 | 586, 627, 649 | 469, 496, 522 | 7.2, 8.3, 8.1 | 2.7, 2.5, 2.5 |
| 128 clients with ticks of 972 | Rows | 228, 233, 244 | 536, 527, 497 | 392, 385, 368 | 3.3, 3.2, 3.1 | 7.5, 7.2, 7.0 |
| | Batches | 245, 263, 254 | 477, 432, 456 | 383, 362, 375 | 3.5, 3.0, 3.0 | 5.9, 6.6, 6.8 |

**At ticks of 972 that is 4 to 13% more. The main job showed no gain, and was 3 to 8% worse.** Its servers, whose code is the same, took 7 to 14% more in those runs. The warm-up of 16 s may have left a log's growth in the
timed part, and the host was busier in two of the three. Neither is proven to be the cause.

So both libraries then ran side by side on two clusters of an Intel machine, and changed clusters once. One cluster took 8.1 and 8.2 messages a tick and the other 7.3 and 7.4, whichever library it had. The servers took 391 and 406 µs
with rows, and 398 and 378 with batches. The clients took 792 and 782, against 768 and 719. That is about half of the prototype's gain, which kept no `Submission` and had smaller results. A lone request took 22.3 and 21.5 µs, against 22.6 and 21.3.

## What the profile showed next

These are a client's µs for a tick of the main job, with the generator. The builds ran side by side on six busy cores of an Intel Xeon, without link-time optimisation. Runs of one build differ by about 10.

| change | before | after | verdict |
|---|---|---|---|
| A get writes no hint that is current. | 741, 755 | 738, 755 | Kept, with no gain that shows. |
| That, and requests are counted with narrow loads. | 816 | 801 | The stall only moved. |
| Hints are prefetched one by one, and not 32 at a time. | 728 | 733 | Dropped. |
| A submit does not put cancellations off. | 738, 755, 583 | 728, 748, 573 | Dropped. It is worth 1% of the client's time, and has [a reason](bugs/cancellation-acts-in-a-submit.md). |
| **`vzeroupper` after ISA-L and xxHash** | 724 | **583** | Kept. |

Two single instructions had 38 and 31 µs. Both were 16-byte loads, so the first guess was that they waited for stores to cold memory, and the second that hints missed the TLB. Both guesses were wrong.
When such a load was taken out, the time moved to the next instruction that used an SSE register, even in the generator. Debian's ISA-L has no `vzeroupper` at all, and its xxHash has two.
So the upper halves of the vector registers stayed in use, and each change between SSE code and the C library's `memcpy` cost about 180 ns. `WideVectors` now clears them, for keepers too.
Earlier profiles were taken on AMD processors, which are not known to have that penalty.

The seven copies of a put's value remain. One is the client's, into the frame, and four are the kernel's. The two others are the servers', from their buffers into the region.

## A match's save under a lease

A transaction of a renewal and a put is five writes: the lock, the intent, the commit, the finish and the collection. It took 16 to 28 µs of the client's time and 9,860 bytes, against 5.4 µs and 2,680 for a put with a version.
With the match as the anchor, its value would still be logged three times, by the lock, the commit and the collection. So no choice of anchor helps, and the transaction is as dear as it was.
The manual now also gives the save by version, which a batch takes in two rounds. `AMatchIsSavedByItsVersion` shows that it shuts a frozen owner out.

## Where it meets the rest

Stories are in `tests/sim/client/batch_stories.cpp`. Of 600 seeds of the profile `ticks`, 413 published a batched put, 240 handed a logged one over, and 142 had a waiter overwritten.

| it meets | enforced in | tested by |
|---|---|---|
| A failover | `Row::await_home`, `Shard::confirmed` and `Commit::step`. A doubt is settled by a `Write`. | `AWaiterWatchesAReplacedHome`, `AReaderStays…InABatch`, and seeds |
| Its client's death or pause | A keeper frees the latch, and waiters give up. | `AWriterDiesWithALatch`, `AWaitersRivalNeverPublishes` |
| An unknown outcome | `KeyWrites::end_requests` and its destructor leave the record. A key that has one goes to a row. | `ABatchedGetFollowsAnAbandonedPut`, `ABatchedPutFollowsAnAbandonedOne` |
| A request id | `BatchedPut::suits` refuses it, and a record with ids has no deed. | `ADeedPassesFromPutToPut` |
| Other requests on the key | The engine's one table of `KeyWrites`, and `Engine::leave_key`. | `AWriteExpiresBehindABatch`, and seeds |
| An intent | A record with extensions goes to `Get::judge`, and an annotated slot to a `Write`. | `ABatchMeetsAnIntent`, and seeds with trades |
| Expiry | `HorizonRead::expired_through_ms` and `KeyWrites::plan`. Only a row calls a key expired. | `ABatchMeetsAnExpiredKey` |
| A delete and a new life | The deed names the key and the version, and a held number only one version. | `AWaiterWatchesAnothersSlot`, `AHeldNumberIsOutOfDate`, `ABatchsClaimIsStale` |
| Folding, a rehash, a split, a drain | `sighted_record` and `Commit::check_slot`. A row follows the key. | A fifth of every other profile's seeds |
| The archive and syncs | `Engine::finish` gives the loss mark, and the frames are the same. | Those seeds |
| A restore and an accepted loss | A batch never answers "absent", and a restore's writes do not suit it. | The seeds of `losses` |
| A full cluster, overload | `Store::submit` admits it first. A full shard's puts go to rows. | The seeds of `full`, `ABatchOfGetsOutlastsItsDeadline` |
| No keeper, or no etcd | With no route, all go to rows, which wait. | Seeds |
| Programs of 0.4.0 | It sends the same verbs and formats. | The test of upgrades |
| Slow pollers, the I/O thread, bindings | They share the engine. A late put goes to a row, which races. | Seeds with slow pollers, and `tests/library` |
| Encryption and rights | It lies above the one and below the other. | It cannot apply. |
| Ten times the size | A batch has at most 256 keys, and then another begins. | The stories of overload |
