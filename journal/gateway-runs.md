# Runs of pipelined commands

## The problem

In Redis's order a connection wrote one key at a time, at four round trips each. ioredis and StackExchange.Redis share one pipelined connection, and got 3,000 to 6,000 `SET`s a second where Valkey makes 400,000.

Commands that take effect at one instant are in order too, so those that have arrived together can share a transaction. That was [built twice](gateway-order.md#committing-a-run-of-writes-together), and taken out when a review found three ways in which the stalled run of a client that had left could overwrite a newer write.
Ordering only the publishes of single writes is unsafe: a keeper's move, a rival's claim and a replay can each show the second write without the first. A protocol of its own for runs has no room in the slot.

## The design

A run is a `Batch`, like the body of an `EXEC`, and passes the same `Ledger`. Two things are new.

- **Its commands stay in the connection's input.** They are read ahead, and are taken off only when the store has applied them or does not know. After a refusal the first keeps its turn and its hold, and the rest are commands that have not begun. So nothing has to decide whether a command that was put off may still run.
- **It is a brief transaction** (`client/transaction/brief.h`). It has 50 ms, or 32 round trips if those are longer, to put an intent on every key, and otherwise ends as not applied. That is half of a client's shortest timeout, so a newer write meets an intent or nothing, through whichever gateway it comes. The commit has the whole timeout.

| question | choice | what else was considered |
|---|---|---|
| How does a run give up early? | The library has a second deadline. | A short timeout alone would end the commit as unknown in every failover, for 128 commands where a lone write waits it out. |
| What bounds the old values? | The intent refuses one over 16 KiB, and a function reads at most 1 MiB. | Getting the keys first, as `EXEC` does, takes five more rounds. |
| What does the guard against resends see? | Each write, as before. A refusal takes them back. | Leaving them noted would answer a resend with `UNKNOWN` for 127 writes that never began. |
| What if a key is held, or the client is busy? | There is no run. | A run that waited would hold all its keys for the sake of one. |
| Where do archived keys meet others? | The library refuses that run, and it goes command by command. | The gateway does not know the prefixes. A pipeline that keeps mixing them stays as slow as it was. |
| What is a repeat after a loss? | Each command's own, as if it had come alone. | The footprint of the whole run would never come again. |
| Which commands? | All on keys, with up to 4 KiB in a word, from a write to the last write. | Scripts, `ONCE` and blocking pops behave differently in an `EXEC`. More than eight reads in a row, or writes of one key, overlap without a run. |

## Contended keys

Thousands of `SET`s a second, for 50 connections with pipelines of 64 and values of 100 bytes. Everything shared four cores of a busy machine, and each figure is one run of 1 or 2 s. Compare only within a pair of rows.

| policy | 10 keys | 1,000 | 20,000 | 500,000 |
|---|---|---|---|---|
| No runs | 86, 75 | 96, 88 | 83, 85 | 46 |
| A limit on the runs in flight, which halves when one is slow | 34, 39 | 62, 58 | 72, 70 | 78 |
| No runs | 53, 65 | 56, 89 | 51, 79 | 55, 57 |
| A table of each key's last writer (chosen) | 85, 66 | 84, 77 | 74, 62 | 74, 57 |

**A wrong guess.** I expected a run's own time to show when runs do harm. It does not: one run at a time among single writes is quick, and it is they that wait for its intents.
So `RecentWriters` notes who last wrote each key. A run ends before a key that another connection has just written, and a connection makes none while that is true of over 3% of its keys. On 10 and 1,000 keys that left 1 and 45 runs in a second.
Rivals behind other gateways show only in the time, so `RunPolicy` also pauses all runs once they have lost what earlier ones saved.

## Many pipelines

A run doubles the writes, and saves round trips. Where many connections write at once the library batches their single writes, and the processor is the limit. With 25 pipelines on each of two threads:

| value | no runs | always runs | only while size times pipelines is small (chosen) |
|---|---|---|---|
| 100 B | 62 to 74 | | 102 to 115, still in runs |
| 1,200 B | 70, 76 | 53, 46 | 71 to 94, beside 66 to 102 without |
| 4,000 B | 49, 43 | 37, 33 | 43, 36, beside 39, 36 without |

With 100 pipelines on each thread, runs of 100 bytes gained nothing. One connection doubles its rate even at 4,000 bytes. Going by the number of pipelines at the moment, and not by its recent peak, let an eighth of the commands into runs, and cost 15% more processor time.

## Against the targets

These are medians of three runs of `benchmarks/gateway.sh` on four cores of a busy machine, in thousands of `SET`s a second. Valkey's rate in the same runs is in brackets.

| keys, connections × pipeline | before runs | with them |
|---|---|---|
| 1,000,000, 1 × 1 | 6.1 (42) | 6.0 (47) |
| 1,000,000, 1 × 1,024 | 5.8 (397) | 58 (456) |
| 1,000,000, 50 × 64 | 82 (452) | 86 (415) |
| 1,000, 50 × 64 | 115 (697) | 101 (509) |

Both targets are missed. One connection made 57 to 73 in other runs, against 75, and its thread is then 70% busy. Fifty reach a fifth of Valkey's rate, against a third: a run makes two writes for each key, and `--unordered`, with one, reaches only half on these cores.

## Where it meets the rest

The tests are in `tests/gateway/runs_test.cpp`, and the stories in `tests/sim/transaction/fault_stories.cpp`.

| it meets | where that is enforced, and the test |
|---|---|
| A failover | The library's transaction. `ABriefTransactionGivesUpOnlyBeforeItsCommit`, and `RunsOnCluster`, which kills a home. |
| Its client's death or pause | Others finish or undo its intents. `ABriefTransactionStallsAfterEachMessage`. |
| An unknown outcome, or a caller that gave up | `Ledger::share_turn` and `Ledger::finish`. `AnUnknownOneIsNotRepeatedAndEachOfItsKeysIsSettled`, and the three tests of a client that has left. |
| `ONCE` | It ends a run. `OneEndsBeforeWhatIsDifferentInAnExec`. |
| The client's other requests | A run begins only when nothing is in flight, and nothing begins beside it. `GiveTheSameRepliesAndLeaveTheSameValues`. |
| Another transaction's intent | The library. It waits its turn until its time is up. |
| Expiry; a delete and a new life; folding, rehashes and splits | It is a transaction like an `EXEC`'s, and [those rows](gateway-several-keys.md#where-it-meets-the-rest) hold. `may_outlast_a_value` goes by the commit's deadline. |
| The archive | The library refuses a mixed run. `KeysThatCannotChangeTogetherGoCommandByCommand` and `WaitaofGoesByTheLastWrite`. |
| A restore and an accepted loss | `Ledger::finish`, for each command. `AfterALossEachWriteMustBeRepeatedAndMayComeAlone`. A lost key refuses the run, and its command then gets its own error. |
| A full cluster, and overload | `Channel::offer`, which never goes before a waiting request. `ARefusedOneGoesCommandByCommand`. There are no runs while memory is short. |
| No keeper, or no etcd | It gives up in 50 ms, and then holds only its first key. `AKeyThatDoesNotAnswerHoldsUpOnlyTheCommandsBehindIt`. A commit that is in doubt holds all its keys, as a lone write holds one. |
| Older programs | It stores nothing that their own transactions do not. |
| A slow poller, and the bindings | Only the gateway can ask for a brief transaction. |
| A user with limited rights | A command that `Rights::refusal` forbids ends the run. `WithUsers.APipelineTakesNoForbiddenCommandAlong`. |
| Ten times the usual size | It takes 128 keys and 256 commands. `OneEndsAtATransactionsLimit`. |

`pipelines-are-seen-out-of-order` watches the order from a second gateway while homes are killed and the first is paused. `stalled-pipeline-stops-gets-with-no-keeper` reads the keys of a pipeline that keeps timing out.

## Cheaper transactions

One connection's runs are bound by the gateway's thread, which spent 10 µs on a key on a busy machine. Two thirds of that are the library's two writes, and no function has over 4%.

| change | gain by itself |
|---|---|
| The gateway and the library find a key among 128 by a byte of its hash, and not by comparing all. | Comparisons fell from 6% of the thread's samples to under 1%. |
| A finish or a commit claims at once, where a batch first read the slot that it had just published. | The client's time for a trade of 100 bytes fell from 17.5, 16.9 and 17.5 µs to 16.8, 16.1 and 16.5. At 1,200 bytes, and in a run's rate, no gain showed. |
| Sending the anchor's lock and the other intents together. | Not built. A rival could fence the anchor before the lock lands, undo its key's intent, and so tear the transaction. |
| Finishing from the frame that the client has kept, with no claim. | Not built. It would save two of a key's seven steps. |
