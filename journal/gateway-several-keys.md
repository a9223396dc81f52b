# `MULTI`, `WATCH` and scripts on several keys

## The problem

A transaction or a script took one key. A test with twenty unmodified Redis libraries passed five, where Valkey passed all. redis-py wraps every pipeline in a `MULTI`, Redlock locks several keys in one script, and Keyv's `setMany` swallows the error and stores nothing.

An earlier version (`a972732c`) was taken out with the rest of its round. It ran beside the gateway's rules on order and losses, and would have gone round five of them. So [one path](gateway-one-path.md) came first, and this change adds no code to the ledger.

## The design

A batch with several keys is one transaction of the library. The commands are unchanged, because each works on a cell. `RENAME`, `RENAMENX`, `COPY` and `MSETNX` are given all their cells at once.

| question | choice | what else was considered |
|---|---|---|
| What if no transaction can hold the keys? | An `ERR`, and nothing is applied. Only a bare `MGET`, `MSET`, `DEL`, `UNLINK` or `EXISTS` goes key by key, as before. | Splitting an `EXEC` would let a long default pipeline of redis-py pass, but the gateway cannot tell that from a trade. |
| A function, or puts? | Puts and deletes if every command is a plain one, which loses no race. Otherwise a function. | The earlier version always used a function, to bound the old values. The gets before each write of several keys do that now. |
| Which key remembers a request id? | The first that the commands may write. | The first that they name may be only read, and outside the archive. The lowest in order would survive a reordered repeat, but a script's author could then not put an archived key there. |
| Which key does `WAITAOF` judge by? | One that has changed. | A script's first key may be archived while the one that it changed is not. |
| When is the watch of a failed `EXEC` dropped? | When a transaction shares no key with the watch or with that `EXEC`. | The old rule dropped it at any key that it did not watch, so the resend of `WATCH stock`, `INCR sold` would have run unguarded. |
| May a script use a key that is not in `KEYS`? | No. It ends, and applies nothing. | Running it again with that key added would work, but its turn and its holds have been taken by then. |

## Where it meets the rest

| it meets | where that is enforced, and the test |
|---|---|
| A failover | The library's transaction. `Atomicity.TransfersByExecAndByScriptConserveTheTotalThatMgetSees`, and the stock libraries, while a home is killed. |
| Its client's death or pause | The gateway is that client, and others finish or undo its intents. It keeps nothing else in the store but the marks of `WATCH`, which expire. The simulator's stories of transactions cover it. |
| An unknown outcome, or a caller that gave up | `Ledger`. `EveryCommand`, for each key, and `Abandoned.ACopyTakesNothingThatIsLaterWrittenToItsSource`. |
| `ONCE` | The library's request id. `AtOneInstant.ARepeatIsKnownWhateverItWatchesOrReads`, `WhatMustBeAtomicNeverGoesKeyByKey`, and `Atomicity.MarksRequestIdsAndLargeValuesWorkAcrossKeys`. |
| The client's other requests | `Solo` runs only while the connection has nothing else in flight, also with `--unordered`. `OnSeveralKeys.WhatNoTransactionCanHoldGoesKeyByKeyInItsPlace`. |
| Another transaction's intent | The library. The test of transfers runs `EXEC`s, scripts and `MGET`s on the same keys. |
| Expiry | The library shows every key at one time, and `Batch` gives that to all commands. A rename carries the absolute expiry. `AtOneInstant.ARenameOrACopyCarriesTheExpiry`. |
| A delete, and the key created again | A watch has a version or a mark for each key. `Atomicity.MarksRequestIdsAndLargeValuesWorkAcrossKeys`. |
| Folding, rehashes, splits and drains | It sends only requests that the simulator runs through those. |
| The archive | The library refuses a change of both archived keys and others. `GatewayOnCluster.ConfirmsNothingAfterALossUntilEachArchivedWriteHasBeenRepeated`, and `AtOneInstant.WaitaofGoesByAKeyThatHasChanged`. |
| A restore and an accepted loss | `Ledger::finish` keeps a loss mark for each key. `EveryCommand.IsNotConfirmedAfterALossUnlessItHasBeenRepeated`. A lost key fails the whole transaction. |
| A full cluster, and overload | `Channel::submit` and one timeout for all of `Solo`'s requests. `Cells::check_memory` counts each value. A full cluster may answer `OOM`, and a bare `DEL` still works. `AtOneInstant.ATransactionOrAScriptThatFailsChangesNone`. |
| No keeper, or no etcd | The library waits or refuses. A command that is stuck on one key gives way on the others. `UnseenClose.AnExecThatIsStuckOnAKeyThatItReadsGivesWay`. |
| Older programs | It stores nothing that their own transactions do not. |
| A slow poller, and the bindings | They do not apply, since the gateway polls on each turn of its loop. |
| A user with limited rights | `Rights::refusal`, before a command is queued. A script can reach only its `KEYS`, so a footprint names every key. `Scripts.AKeyThatIsNotInKeysIsRefusedAndNothingIsApplied`. |
| Ten times the usual size | It takes 128 keys, and a write 8 MiB. `AtOneInstant.NoAtomicWriteHasMoreThanEightMebibytes`. |

## What an independent test found

- **Memory.** Thirty connections whose scripts each changed 64 values of 60 kB took a gateway to 317 MiB of its 160. The library counts the values of puts, but nothing of what a function writes. `Batch::store` now asks for four times the old and new values, and the peak is 146 MiB. The price is `UNAVAILABLE` for most of those scripts. The factor is measured, and counting those copies in the library would be the exact cure.
- **A watch that stuck.** An `EXEC` that was too large kept its watch, and every later transaction that shared a key inherited it and failed too. An `EXEC` that the store takes for invalid now drops its watch.

## What was measured

8,872 random rounds of commands, scripts and transactions on five keys, a fifth of them under `WATCH`, got the same replies as from Redis 7.0, and left the same values and expiries.

Twelve connections that ran one `EXEC` on the same four keys, beside three that read them all the time, committed about 100 a second on four crowded cores. None failed, and no watch of a key that they only read was ended. That rate is the library's for contended keys, and a busy counter still belongs outside a transaction.
