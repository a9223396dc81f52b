# The interfaces of transactions

## The problem

Transactions had to come back without breaking compiled programs. Python had no marks, polls of a key, timeouts for one call or way to avoid blocking. A client could neither open without blocking nor wait for its writes before it closed.

## Results that cannot grow

A program holds arrays of `tessera_result` and walks arrays of `tessera_entry`, so neither can gain a field. A step needs a status, a version and a counter beyond an entry's.

| option | verdict |
|---|---|
| Pass the caller's sizes to every poll, and narrow the results for old programs, as `a3dc86a` did | That took about 120 lines which only old programs used, and a second poll symbol. |
| **Put the steps' extra fields in the result's value, behind `tessera_step_result`** | Chosen. Whatever copies a result already copies its value and entries, and a step looks like any other result. |

A request does grow, by 24 bytes, and an old one is widened as it is submitted. `open_in_background` has 64 bits because the old options ended in four bytes of padding, which an old program need not have zeroed.

## Python

The library must not call Python on a thread that runs signal handlers, because ctypes returns any value after an exception. The blocking client therefore reads and then writes on a condition, and lends its connection to a thread only after three conflicts. `transact` shares that code with `update`.

The old asyncio client only ever made the conditional attempts, which starve on a busy key. The new ones always let the library call the function, and make each poll on a helper thread while a function is in flight.
Every other operation is then one set of requests, so it is a plain description and not a generator. In one run with 1,200-byte values, a lone function on two keys took 1.1 ms blocking, 1.1 ms polled and 1.5 ms under asyncio, against 0.7 to 0.9 ms in C++.

Polling is a class of its own. On the blocking client it would have had to share that client's several connections, and their rules for the order of writes.

Two guesses were wrong. `weakref.finalize` does nothing once its own exit handler has run, so an I/O thread went on calling functions while the interpreter ended, and aborted it. And a blocking client seemed to need no flush.
But one that goes idle after a commit leaves the claims of its finishes standing, and the next writer of those keys waited 25 ms. Waiting for the finishes before the answer would add their round trips to every lone transaction, so the caller chooses.

## The counter

The design in [transactions-on-rows.md](transactions-on-rows.md#the-counter) kept a name and a running total for each writer. Two clients that were cloned from one snapshot would share that name, and take each other's additions for their own.
So each write leaves a fresh random tag instead, and removes its client's last one. It is a request id that its owner tidies up.

These are single runs of `counter_load`, for 10 s, with the clients and six servers at 4+1 on eight cores. Each client polls once a tick. In each run nothing was refused or unknown, and the sum was exact.

| clients | tick | keys | fault | additions | median wait | p99 | longest | clients' CPU time |
|---|---|---|---|---|---|---|---|---|
| 60, for 5 s | 50 ms | 256 | | 5,994 | 150 ms | 501 ms | 651 ms | 0.9 s |
| 1,800 | 50 ms | 256 | | 360,000 | 351 ms | 1,601 ms | 3,160 ms | 35 s |
| 1,800 | 50 ms | 256 | A home is killed | 360,000 | 351 ms | 1,602 ms | 3,000 ms | 36 s |
| 1,800 | 16 ms | 256 | A home is killed | 1,125,006 | 502 ms | 1,438 ms | 2,030 ms | 59 s |
| 1,800 | 50 ms | 2,048 | | 360,000 | 200 ms | 1,101 ms | 2,050 ms | 31 s |

The queueing model had every addition end within its tick, which was far off. A client that polls once a tick needs three ticks for any write, and seven of them on one key undo each other's claims. The rate holds because a late write carries all the additions since.
Eight times the keys took under half off the wait, and would make each read 2,048 gets where 256 take 0.5 ms. So it stayed at 256.

## The judges

The old checker had no expiry. Modelling one as an unknown conditional delete would double the states for each such value, so a value now vanishes only when a test needs that. It therefore cannot tell that a value expired early.
After an accepted loss it judges only the keys of the other shards, since a lost key may lack its half of a later commit.

In the simulator each addition to the counter is a bit of its own, so the final sum shows which were lost or doubled.

`tessera chaos --trades` at first failed twice on a busy machine, with waits of 10.2 and 11.2 s and no wrong answer. A client that only lacked a core counted as slow, and stood back from keys that nobody wanted for half of its timeout.
Once it stood back only from busy keys, one run made 1,024,166 trades through 122 faults and 141 failovers of a shard. Every player ended with exactly what the trades leave. The longest wait was 8.1 s, and that of the other seven rounds 2.4 to 4.7 s.
