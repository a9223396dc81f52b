# One engine for every request

**Problem.** The client had two paths for gets, one for a lone get and one for a batch, and a batch covered a single shard. A put ran
through thirteen coroutine frames and read the epoch four times. Reading the epoch behind a verb, which is what makes a result safe to
use, was a habit kept in 15 places. A probe that sends the same messages and bytes with no store behind them spent about 370 µs of
client time on a tick of the main job, and the real client about 770. The aim was one path, and 100 µs of library time in place of 350.

## Options

| option | result |
|---|---|
| Coroutines with pooled frames, and a special batch for gets | This is `7f6d071`: 162,000, 179,000 and 174,000 operations per CPU-second. |
| **A state machine for each key, with coroutines only for rare steps** (`ab468ef`) | 182,000, 148,000 and 176,000 on `6ae9774`, timed in turn with the row above. It is no faster. |
| The same, with each round prefetching the operations that it will step (`852278a`) | 179,000, 202,000 and 171,000 on `d6d1046`, against 171,000, 188,000 and 168,000 on `6ae9774`. |
| One array for each field of a tick's requests, stepped in loops | Not built. It would touch the fewest cache lines, but it brings back a second path for the lone request. |

The runs were 6 s each, on a quiet 32-core machine. Both later commits also hold other work, such as transactions and the threaded
server, so these rows do not isolate the engine. The gain of about 5% is smaller than the spread of the runs.

The engine stays for its structure and not for its speed. Each step stands once. All operations of a turn share messages, whatever their
shards. The link itself ends each message with one READ of the epoch words. Operations that wait for a shard sleep in one list, which
replaced the backlog, the riders and the batch of gets.

## Where the time still goes

This profile of one tick was taken on a busy machine, so only its proportions count: the kernel took 579 µs, the library 471, libc 101 and
the load generator 82. It is flat. The largest entries were `memmove` at 38 µs, reading replies at 32, and a get's step at 31.
The bookkeeping that lets the library survive a failed allocation added about 35 µs. Prefetching took the library from about 442 to 381 before that.

Three things were seen and not done:

- A frame is summed twice, and is not built in place in the outgoing message.
- A writer that waits for a claim sets a 1 ms timer, so that its look can ride on another message. `strace` shows those timers firing
  and sending the home extra messages.
- Plain puts still take four rounds. [A prototype in two](cost-of-a-tick.md) gained 4 to 9%.

## Bugs that the simulator found in it

- **Seed 1401.** A write that had waited for room in the log decided afresh whether it needed a claim. It then concluded from a slot
  that it had only taken from a hint, which was stale. A coroutine keeps such a decision in a local variable. A state machine that is
  resumed at a step must store it.
- **Seed 53 and others.** A get kept the reply of an earlier step, and reported sound data as damaged.

## Wrong guesses

- That coroutine frames and allocation were the cost. They were already pooled. A client sleeps between rounds and often wakes on
  another core, so every round runs with cold caches, and not only a tick's first. What counts is the number of cache lines that a round touches,
  and an object for each key touches about as many as a frame does.
- That a poll needs only one turn of the loop. A long reply arrives one socket buffer at a time, so a caller that polled once a
  tick needed 10 to 37 ticks for one large value. A poll now goes on while bytes keep coming, within a budget of time.

## The release as a whole

Timed in turn with `7f6d071`, `35991e4` did 176,000, 138,000 and 167,000 operations per CPU-second, against 175,000, 148,000 and 180,000. An earlier set, of `bda1be4` on a host that became busy, gave
155,000, 138,000 and 83,000 against 167,000, 114,000 and 159,000. So the 5% above did not hold up. In the one quiet pair of that set the floor probe did 381,000, which puts the store at about 2.5 times the floor.
