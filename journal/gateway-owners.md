# One thread owns a contended key

## The problem

The library runs all the updates that wait for a key in one write. But each of the gateway's threads has a client of its own, so eight threads fought over a counter, each with a small batch, and a loser waited 20 ms for priority.
One thread made four times as many `INCR`s as eight.

## The design

A write of a contended key goes to the thread that the key's hash names. It passes its own connection's guard and ledger first, and the result comes back to them. The `Courier` that carries messages to their ring carries it too.

| question | choice | what else was considered |
|---|---|---|
| Which writes? | Updates of one key that another connection began to write within a usual write's time, or that this one has found so in the last 50 ms. | Handing over all of them, as a prototype did, adds two hops to every lone command. Plain puts do not fight. |
| What travels? | The request, with the batch as its function. A command on one cell now touches nothing of its session, and its memory moves to the owner's account. | A second runner of commands for the owner would repeat the batch's limits and errors. |
| Scripts? | They stay, and wait for any write that is away. | A script needs its thread's interpreter and its connection's scripts. |
| A connection's order? | Writes that overlap follow the first one, so one client has them all. | |
| Who settles an unknown write? | The owner, before the result leaves. | Another client's write that changes nothing proves nothing. |
| Turns among the threads, with no hand-over? | Not built. | Each turn would still serve only one thread's connections. |

## What was measured

Thousands of `INCR`s a second from 50 connections, and the p99 in ms. The load, the gateway and six servers shared four cores of a busy machine. Each cell has two runs of 1 s.

| threads, keys, pipeline | Valkey | before | handed over |
|---|---|---|---|
| 8, 1, none | 84; 1.3 | 20, 23; 27 | 42, 39; 3.4 to 4.2 |
| 8, 1, 64 | 760; 8.9 | 301, 292; 37 to 43 | 352, 295; 19 |
| 8, 10, none | 59; 1.7 | 18, 18; 16 to 19 | 23, 22; 5.9 to 7.3 |
| 8, 1,000, none | 68; 1.2 | 26, 25; 5.2 | 28, 26; 4.3 to 5.7 |
| 2, 1, none | 72; 1.2 | 36, 36; 23 to 25 | 40, 39; 5.2 to 5.8 |
| 2, 1, 64 | 674; 9.0 | 323, 264; 37 to 41 | 289, 266; 20 |
| 2, 1,000, none | 65; 1.2 | 34, 33; 5.3 to 9.5 | 34, 27; 5.9 to 7.0 |

The memory of 50 ms changed no rate. Without it one pipelined run in six had a p99 of 52 ms, and with it none of four passed 21 ms, which is thin evidence. Gateways do not forward to each other.

## Where it meets the rest

The tests are in `tests/gateway/owners_test.cpp`. Each runs from both threads.

| it meets | where that is enforced, and the test |
|---|---|
| A failover; its client's death; an intent; expiry; a delete; folding; older programs; no keeper | The request is the same update as before, in another client of the same process. |
| An unknown outcome, or a caller that gave up | `Errand::on_written`, and the flight in the sender's `Ledger`. `AnUnknownWriteIsSettledByTheThreadThatMadeIt` and `AnAbandonedWriteUndoesNoLaterOne`. A later message waits for the settling on any thread. |
| `ONCE` | The library. `RepliesAndErrorsAreThoseOfItsOwnConnection`. |
| The client's other requests | `Window::choose_thread`. `APipelineKeepsItsOrderWhateverItsCommandsAre`. With `--unordered` nothing is handed over. |
| The archive, a restore and a loss | The result brings its loss mark back to `Ledger::finish`. `ALossIsNoticed`. |
| A full cluster, and overload | `Channel::submit`, and then the courier's line, which refuses a letter at its deadline. `MoreThanTheOwnersClientTakesAreAllAppliedInOrder`. A script on the owner's thread can delay that by its 1.5 s. |
| A slow poller, and the bindings | They do not apply. |
| A user with limited rights | They are tested before the command starts. |
| Ten times the usual size | A connection has at most 256 writes away, and hands none over while memory is short. |
