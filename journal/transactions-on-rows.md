# Transactions on today's engine

## The problem

Transactions were built in `a3dc86a`, as [transactions.md](transactions.md) describes, and then taken out. The client has since been rewritten, and has rules that the old code would break without any test noticing.
One fault of the old build was never cured: a client that polled every 16 ms cut four others from 750 trades a second to 38.

**Only the models exist so far.** All else here is design. The protocol of intents, tickets, fences and decisions stays as it was. A record's *guard* is its intent, its decisions and its fence.

## Models

| model | covers | states | rules |
|---|---|---|---|
| `transaction_test.cpp` | Every pair of eleven kinds of transaction, with a put and gets, on three keys. | 5,132,182 | 11 |
| `guard_test.cpp` | Two attempts at one trade under one request id, with records that are logged and published later, outbids, time, expiry and one key that is given up. | 2,380,725 | 20 |

Each holds, and fails without any one of its rules. The first is the old one, and had 10,298,926 states as it came back. A get now begins with its first look and can be followed by another, and a key that neither transaction names is left alone. All the models in the folder then took 11 and 15 s of one core of a busy machine, and 185 MB.

The second takes a fence, an outbid and a look at the anchor as one step each. It assumes that a commit's id lives from its publish, which `renew_ids`, `kLongestUntilPublish` and `ReplayedIds` together provide. Neither model has
several requests in one plan, full memory, snapshots, a restore from an older backup, or starvation.

The second model's first run failed. If a key with an intent is lost and emptied, its transaction can still commit afterwards, and that key lacks its half. No rule of the anchor can know this. It leaves what a loss
just after the trade would leave, so the model now allows it. **The promise is therefore that no key which survives a loss shows the wrong side of a transaction.** Only a refill from the archive, or a restore of all keys at one cut, makes the trade whole.

## The record

The guard is extension 1, in the old encoding without the type, and needs level 4. An intent gains one field, which is the count of losses in the owner's view of the anchor's shard when the attempt began.

A record is *pending* while it has an intent or a decision. Its own expiry is then `INT64_MAX`, and its value's lies in the guard. So its slot is annotated and expiring, with no new bit. Annotated keeps writers from their shortcuts in `find_slot.cpp` and `claims.cpp`.
Expiring keeps `Get::answers_without_reading` from saying "unchanged", and makes `need_record` true. The reaper never finds such a record due. Three places would still go wrong:

- `Get::judge` and `Scan` call a ghost absent at once, but an insert's intent is a pending ghost. They must look for a guard first.
- A plain put ignores the past, and `depends_on_time` looks only at the record's own fields. A put must wait for an intent, carry decisions along, and never set `blind` on a pending record.
- `Planner::finish` makes a tombstone of a ghost with no id or mark, and sets `kept_version` only after a decline. Any guard needs a record, and every role that keeps the value keeps its version.

## The seven later rules

Names that start with `k` are variants in `guard_test.cpp`, and run today. The other tests are to be written before the code: `Plan.` ones in `tests/client/plan_test.cpp`, and the rest as stories, each with a mutant.

| rule | where it goes | model | test of the code |
|---|---|---|---|
| Request ids | `has_spent_id` and `renew_id` are gone. `Plan::renew_ids` touches only what `add_id` added, so only a commit may call `remember_id`. Locks and fences only look for the id. Every inner write takes `asked_at` and `asked_ms` from its transaction, or each would count as young. A refusal by any key reads the anchor for the id, under the same limit of age. | `kOnlyCommitSpendsId`, `kLateCommitRenewsId`, `kWritesShareTheAttemptsAge`, `kCollectionKeepsId`, `kRefusalLooksForId` | `Plan.ALockBesideAnotherIdSpendsNone`, `AFrozenTradeOutlastsItsId` |
| Client order | Roles go through `Planner::apply`. The loop in `attempt` that clears `repeatable` becomes a function, which every role that changes the record calls. Also, the old code refused a false condition by a plain read. After an unknown commit, that must first end the client's own intent and outbid its record. | `kRefusalOutbidsFirst`, `kRefusalEndsOwnIntentFirst`; none for `repeatable` | `Plan.ARefusalAheadOfACommitIsNotRepeatable`, `ARefusalFollowsAnUnknownCommit` |
| Abandoned records | `Write::unchanged_record` copies the whole record, extensions too, and keeps the version, so it needs no change. `start_commit` must add the plan's extensions. `pending_frame` is not ported, since its gain was never shown. So every role passes `awaits_abandoned_record`. | The four `kOutbidKeeps` variants | `AnOutbidKeepsAGuard`, for an intent, a decision and a fence |
| Time and expiry | Steps go through `Planner::evaluate`, which starts lives from `latest_ms`. The constructor judges the guard's expiry by `expired_through_ms`, but not under an intent. An expired value leaves a ghost with its decisions and ids. A get of an expired value under an intent waits for its end. A lease is granted until `latest_ms` plus its term, and taken over only by `earliest_ms`. | The three `OutlivesValue` variants, `kGetOfExpiredValueAwaitsIntent`, `kPlanSeesExpiry`; none for uncertain clocks | `Plan.AStepsLifeStartsAtTheLatestTime`, `Plan.ALeaseLapsesByTheEarliestTime`, the old `AValueExpiresUnderAnIntent` |
| Room | With `memory_full`, locks and intents are refused, unless the whole transaction only deletes. The commit of such a one, and all fences, finishes, undos and collections, go ahead, or a full cluster would keep keys locked. A key's old and new values may have 4 MiB together, and its guard must fit in `largest_frame`. | None | `Plan.FullMemoryRefusesALockAndNoFinish`, `Plan.TwoValuesShareTheLimit`, `TradesFillACluster` |
| Lost slots | A lost anchor gives a new fate, `kLost`. So does an anchor that shows nothing of the attempt, if its shard's count of losses is above the intent's. The intent's key then answers "lost" until a restore, a plain put or a delete replaces it. A lost key holds up the collection of a decision that lists it. A refill brings the guard back. | `kLostAnchorIsNoAbort`, `kIntentCountsLosses`, `kLostKeyHoldsDecision`, `kRefillKeepsGuard`; none for replacing such a key | `AnAnchorIsGivenUpAfterEachMessage`, with three keys, before and after its slot is emptied |
| The pending bit | See "The record". | None | `Plan.APendingRecordIsAnnotatedAndExpiring`, `AGetIfChangedMeetsAnIntent`, `AnInsertsIntentIsRead`, `AHeldNumberMeetsADecision` |

The intent takes `losses_accepted`, and no attempt begins while its anchor's view `accepts_losses()`. A resolver compares with `losses_of` in `syncs.cpp`, in the view that served its read. The count is by shard, so an aborted intent
whose anchor survived can answer "lost" needlessly. The exact alternative is to sweep every shard before any given-up slot is emptied. One shard that is down would then hold up all the others' recovery, so it was not chosen.

## A slow client

A throw-away queueing simulation had four quick clients and some slow ones, who all want the same keys all the time. A trade holds them for six round trips, and a slow client makes one round trip in each poll. The round trip was set to 0.222 ms, give or take 30%, to make
750 trades a second. With one slow client and turns by age it then gave **42, where the real build gave 38**. So the cause is plain: every fifth turn lasts six ticks. The earlier guess, about the age of a backlog, is not needed.

Each cell has the quick clients' trades a second in all, and then each slow client's. It is the worst of three runs of 30 s, with a tick of 16 ms. At a round trip of 1 ms the quick ones make 167 when alone.

| rule | 1 slow | 8 slow | 1 slow, 1 ms | 8 slow, 1 ms |
|---|---|---|---|---|
| Turns by age, as built | 42, 10 | 5, 1.4 | 36, 8.9 | 5, 1.3 |
| After a long turn, stand back for its excess times the number of waiters | 597, 2.3 | 17, 1.4 | 131, 2.4 | 7, 1.3 |
| A. Race, as `PolledClient::race` does today | 125, 31 | 25, 6.2 | 56, 14 | 9, 2.1 |
| A and B. A sleeping waiter is passed over | 585, 27 | 190, 8.5 | 103, 7.9 | 34, 2.0 |
| A to C. The race's budget starts again with the turn | 719, 31 | 528, 24 | 108, 8.7 | 40, 2.4 |
| **A to D. Long turns share a tenth of the time** | **719, 31** | **528, 24** | **150, 2.7** | **144, 0.5** |

All four are chosen. Only progress rests on them.

- **A.** A transaction that has met a rival counts as racing, until its intents are finished.
- **B.** Before a poll returns, its waiters mark their words as asleep, by a CAS that nobody awaits. Such a word holds nobody up and keeps its age, so it is usually first when its client next races.
- **C.** A turn that begins within the budget of 2 ms gets one more budget. A poll can so take 4 ms under contention, which `docs/api.md` must say.
- **D.** A client whose turn outlasted its poll asks for that key again only after nine times the excess, times the number of polling clients that want it, itself included.

In the second column the keys still serve 723 trades a second, so the quick clients lose only what the slow ones gain. Their longest wait fell from 97 to 7 ms beside one slow client, and from 739 to 17 ms beside eight. The price is in the last column,
where a slow client waited up to 3.2 s, against 0.8 s before. Requiring an I/O thread was rejected, because the default would still be harmful. Fencing a slow owner at once would starve it.

The simulation hands a turn over at no cost, knows the number of slow clients, and has no faults and no first attempt that meets nobody. Such an attempt does not race, and can hold a key for six ticks once. So the real figures will be lower.
The story `ASlowClientSlowsNobody` should ask for 80% of the rate without the one slow client, and for no starved trade.

## The counter

1,800 clients that raise a counter every 16 ms make 112,500 increments a second, and one key takes 2,250. A second simulation gave each key a queue with that rate, and each client one key at random, for 100 ticks. It has no cost for lost races beyond that rate.

| keys | increments that end within their tick | p99, with ticks spread out | p99, with all ticks at once |
|---|---|---|---|
| 1 | 0% | 800 ms | 800 ms |
| 64 | 98.4% | 15.6 ms | 15.6 ms |
| 128 | 100% | 1.5 ms | 8.4 ms |
| **256** | 100% | 1.2 ms | 5.3 ms |
| 512 | 100% | 0.9 ms | 3.6 ms |

So a counter is 256 ordinary keys, each a fifth busy, and a read is one batch of 256 gets. A key for each client would never be contended, but a read would take 1,800 gets and a list of clients that somebody must tidy. Adding in the memory server is ruled out.

Request ids cannot make it exact: a key remembers 4,096 for 15 minutes, and would be full in 10 s. So a key's value has its sum and, for each writer, a random name, the running total that it has added, and an end like an id's. A write adds the difference
between the writer's total and the stored one. It can be repeated after an unknown outcome, and a late one carries all the ticks since. That matters, because seven clients that each make one round trip in a tick will not get the rate above, which is to be measured first.
A forked or cloned client needs a new name, and `kLongestAttempt` applies as to an id.

A read is no snapshot. If all increments are positive, it lies between the counter's values at its start and its end. An increment returns no total. Stock that must not fall below zero stays a single key or a transaction.

## The plan

Piece 0 lands first and alone. Pieces 1 to 8 then share no file, and can be taken at once. Old files are those of `a3dc86a`.

| piece | files | work | done when |
|---|---|---|---|
| 0. Declarations | `src/format/guard.*`, `transaction/role.h`, `client/job.h`, `format/layout.h`, `include/tessera/tessera.h`, `docs/formats.md` | Port the guard. Give `Submission` one pointer, null for users, to its role, attempt, outcome and waker. Place the wait list. Declare the C calls and `Batch`. | The guard has a fuzzer, and level 3 refuses transactions. |
| 1. Planner | `write/plan.*`, a new `write/planner.h`, `write/plan_roles.cpp`, `write/lease.*`, `write/record.cpp` | Port the roles and the lease by the table above. Old roles wrote into their requests and asked the wait list. Now fates and readings go into `Outcome`, and being behind is an input. | All `Plan.` tests pass. |
| 2. Engine | `client/engine`, `client/read`, `client/store.*`, `transaction/batch.*` | Let an internal submission wake its batch. Hand a get, scan or write that meets a pending record to the resolver, keeping the key's order. Tidying up must not make the client busy. Plain rows pay one test of the slot. | The main job is within 2%. |
| 3. Protocol | `transaction/{attempt,transaction,transactions,resolver,queue}.*` | Port them as coroutines over `Batch`, with `kLost`, the inherited age and ordered refusals. Leave out `groups` and `members`. It runs once 1 and 2 are in. | The old stories pass, and the costs are within 3 and 5 times. |
| 4. Fairness | `transaction/{wait_list.*,patience.h}`, `library/polled_client.*`, `tests/model/wait_list_test.cpp` | Port the list and its model, and add A to D. The model must show that a sleeper does not starve. | `ASlowClientSlowsNobody` passes, a dead client costs under 250 ms, and 750 against 38 is measured again. |
| 5. Judges | `testing/checker`, `testing/sim`, `tests/sim/client/transaction_stories.cpp`, `tessera chaos`, `benchmarks/transaction_speed.cpp` | Port the workloads and the checker, and write the stories above. | Each mutant is caught, and a million trades under faults add up. |
| 6. Interfaces | The rest of `src/library`, `tessera.hpp`, `python`, `examples`, `docs/transactions.md` | Begin with the open that does not block, the flush and asyncio, which need no other piece. Then add batches, functions and leases. | The trade and the match are a few lines in each language. |
| 7. Archive | `src/backup`, `client/syncs.*`, `keeper/stream`, `keeper/compaction/expiry.cpp` | Make the cut and the syncs of [archive.md](archive.md), which piece 3 calls. A whole restore resolves intents at the cut and writes no guard. A refill keeps guards. Keepers get old pending keys, which sweeps them. | Restores under trades add up. Nothing is released before that. |
| 8. Counter | A new `src/client/counter.*` | Build it on updates and gets. It needs no transaction. | 1,800 polling clients lose and double nothing through a failover. |

One question is open for piece 7. A keeper's pass can archive a commit at any time, so every transaction on archived keys must sync, and not only those whose callers ask. That limits a hot key to some tens of trades a second,
and no such turn fits in a poll. The targets for speed can then hold only for keys that are not archived, unless the cut learns to order the steps without waiting.
