# Transactions on today's engine

## The problem

Transactions were built in `a3dc86a`, as [transactions.md](transactions.md) describes, and then taken out. The client has since been rewritten, and has rules that the old code would break without any test noticing.
One fault of the old build was never cured: a client that polled every 16 ms cut four others from 750 trades a second to 38.

The sections up to the counter are the design as it was made before the port, and those after it say what building it changed. The protocol of intents, tickets, fences and decisions stays as it was. A record's *guard* is its intent, its decisions and its fence.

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

Names that start with `k` are variants in `guard_test.cpp`, the `Plan.` tests are in `tests/client/plan_roles_test.cpp`, and the rest are stories in `tests/sim/transaction`.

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

## What building it changed

| design | built | reason |
|---|---|---|
| Every transaction on archived keys syncs between its steps. | None does. The archive keeps overtaken records too, and a restore finds the cut. | Syncs would leave a hot key some tens of trades a second. In return the end of an archived intent shares its record with no other change of the value, and a transaction may not change both archived keys and others. |
| An intent whose anchor shows nothing is undone. | Its anchor is fenced first, and a fence or a finish that writes nothing asks the standbys. | A get rests on the lease, and no write may rest on a clock. It costs a round trip only where an owner has died. No mutant covers it. |
| Decisions always leave room for a value of the largest size. | A write that does not fit has them collected first. | The names of 128 long keys alone are more than that room. |
| A key's two values may have 4 MiB together. | They must fit in the largest frame, which has some 64 KiB more. | That is one test in place of two. |
| A write that meets an intent waits in its row. | It waits outside the engine, with all later writes of its key. | The finish that frees the key would queue behind it. A get does wait in its row. |
| Keepers get old pending keys as they sweep for expiry. | They note those that they fold or clean, read the slots 4 s later, and open a client only for one that is unchanged. | A client connects to every server, and nearly all such records have been finished by then. The list is in the keeper's memory, so after a change of keeper a cold key waits for a get, a scan or the next cleaning. |

A transaction keeps all that it reads, so it cannot wait for memory as a get does. It is refused once the client holds twice its limit.

Two faults got past the stories, and seeds found them.

- **A wrong answer, in one of the first 600 seeds of `trades`.** A try that had passed its checks had taken effect, but had not stored its request id yet. A repeat found a condition false, found no id, and answered "conflict". The look for the id now waits for such an intent, as a get does.
  Neither model has both checks and request ids. The story is `ARepeatOvertakesTheCommitOfItsFirstTry`.
- **A keeper's crash, in one of 1,400.** The first sweep read its slots in the background, and a deposed keeper destroyed it with the READ under way. It is now a job like the others.

## Turns, as measured

`transaction_speed hot` has clients increment the same two keys for 4 s, on six servers at 4+1 with encryption, on eight cores. A slow client polls every 16 ms. Each cell has the quick clients' trades a second in all, and then the slow ones'.
Each row adds to the one above, and has a figure for each run.

| rule | 4 quick | 4 quick, 1 slow | 4 quick, 8 slow | 1 quick, 1 slow | longest wait of the 8 |
|---|---|---|---|---|---|
| A to D | 630 | 618, 41 | 445, 154 | 1,246, 10 | 3.0 s |
| Long turns get a twentieth, and the first second of standing back is free | 644; 662; 630 | 661, 44; 604, 43; 592, 40 | 474, 135; 485, 117; 434, 95 | 1,123, 7; 1,301, 7; 1,383, 5 | 5.0 s |
| Standing back takes at most a fifth of the timeout, and a client that has met rivals reads the wait list each time | 617; 602 | 543, 34; 570, 40 | 481, 119; 544, 176 | 1,088, 11; 1,286, 16 | 2.0 s |

One quick client alone makes 1,290 to 1,450, so half of a contended key's time goes into handing it over. Beside eight slow clients a quick one waited up to 352 ms, behind several long turns in a row.
Beside two clients that froze at a random step it waited at most 177 ms in 500 tries, though only 16 of those froze with a key.

These guesses were wrong:

- **A transaction races once it has met a rival.** By then it has held a key for ticks. It is now the client that remembers rivals, for 10 s, and it begins no turn between polls.
- **A tenth of the time for long turns costs the others a tenth.** In the simulator, at a round trip of 0.15 ms, they lost up to 26% in runs of half a second. With a twentieth, the worst of 100 runs of 1.6 s lost 11%.
- **A sleeper may sleep whenever it waits.** A rival with an old look at the list can then overtake it for ever. It now stays awake from its turn until an older request comes, and `WaitListModel.ASleeperMustKeepItsTurn` fails without that.
- **Whoever had a long turn owes the others time.** A client that only lacked a processor during a failover then left cold keys alone for up to 10 s. It now stands back only while others keep writing the key, and for at most 2 s.

Not tried: leaving the collection of a decision to the owner's next write of a busy anchor. It would spare the next holder a lost claim.

## Cost

**The target of three times the CPU of two conditional puts is missed.** Three runs of `transaction_speed` gave 3.3, 3.3 and 3.7 times for all processes with values of 100 bytes, and 4.0, 3.4 and 3.4 with 1,200. An earlier run on shared cores gave 2.7 and 2.9.
A trade logs five values where the puts log two, and each of its four writes reads the record. A lone trade took 2.0 to 2.1 times a conditional put's wait.

In the same runs four quick clients made 664, 679 and 662 trades a second alone, and 652, 558 and 648 beside a slow one.

The main job ran on the builds from just before and after the port at once, with 16 clients, 200,000 keys and encryption, three times for 7 s. The clients' CPU time for an operation rose by 3.6%, 2.2% and 1.2%.
The port changed no code of the servers, and their time was not measured, so the limit of 2% for all processes is likely met and not shown.
