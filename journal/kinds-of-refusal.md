# Three kinds of refusal

## The problem

A command could end in four types of exception. `Refusal` was Redis's own error, and `Lack`, which derived from it, was anything that only Tessera refuses, a missed page included. `Overrun` and its `Shortage` ended a whole batch.
So every `catch` of Redis's errors swallowed Tessera's limits too, except in the one place that had remembered to convert them. Independent tests showed four bugs of that: a `MULTI` took the gold and gave no sword, pipelined commands shared one command's limit, and the `ERR` for a limit was neither final nor aware of a spent id.

## Options

| option | result |
|---|---|
| Convert each `Lack` into an `Overrun` in `apply_whole`, as the finder proposed | By reading: an `Overrun` left its id unused, so a torn `MULTI` would have become one that applies after its `ERR`. A missed page would have ended the run, so a cold `MULTI` would fetch for one command in each try. |
| Have the library decline the id of every invalid request | It changes what programs are promised: they may correct a request, and send it again with its id. |
| Have the gateway send a second request that declines the id | It needs a new state in both ways to the store, and a round trip in which the first sending could still apply. |
| **Three sibling types, and the library declines only for Tessera's own programs** | Chosen. |

## The rule

| type | outcome |
|---|---|
| `Refusal`, which Redis gives too | It is that command's reply, and the batch goes on. |
| `Overrun`, a limit of Tessera's | Nothing is stored, the id is declined, and a run goes command by command. |
| `NotYet`: a page, memory, or a script that is not loaded | Nothing is stored or decided. After a missed page the other commands still run, so that one fetch serves them all. |

`Batch::run` alone turns them into outcomes. That deleted `Lack`, the script's conversion, the flag for an undecided script, and `Batch::is_unfit`.

- A command cannot tell whether a merge would make room in a head, or whether the target of a copy may have pages. It throws an `Overrun` and notes its want, and `Pages::judge_run` or `judge_copies` then discards the run. They let the refusal stand only by a view that is known.
- The limits that only the store can see end a request as `TESSERA_INVALID`. `is_final_limit` has the library decline its id before it answers.
- `Solo::weigh` still refuses a write past 8 MiB that has no id, since plain puts run no function that could. One with an id goes to the store, which looks for the id first.

## Where it meets other features

| it meets | what holds |
|---|---|
| A request id | `EachLimit` repeats each refused form after the obstacle has gone, and must get `DECLINED`. |
| A failover, a full cluster | The decline is an ordinary write of the first key. If it fails, the client gets `UNKNOWN`, `UNAVAILABLE` or `OOM`, and no `ERR`. |
| An intent, a rival's write | A transaction that declines reads its keys again, so no `ERR` rests on a torn snapshot. |
| `WATCH` | An `EXEC` past a limit drops its watch, as every `EXEC` does on Redis. It would otherwise fail each transaction that inherited it. |
| A user's rights | A forbidden `PUBLISH` was an error within `EXEC`, whose other commands applied. It now spoils the `MULTI` as it is queued. |
| Programs of 0.5.0 | A decline is stored as they store it. |

## Cost

A `MULTI` past a limit is refused whole, where its other commands were applied. A `ONCE` past a limit costs one write. Nothing is added to a command that succeeds.
