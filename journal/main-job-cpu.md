# Where the main job's CPU time goes

**Problem.** The goal is twice the operations per CPU-second of Valkey with `WAIT`. It is missed: `docs/benchmarks.md` has
the figure. The numbers here are for one tick of 242 operations, on a quiet 32-core virtual machine (AMD EPYC, family 25),
from runs of 5 or 6 seconds. Runs of one build differ by about 10%, and the first in a fresh machine is the slowest.

| step | commit | messages a tick | operations per CPU-second |
|---|---|---|---|
| Valkey 9.1 with `WAIT` | | 8, and replication | 130,000 to 142,000 |
| The first version: a coroutine for each request | 43154e0 | 14.3 | 123,000 and 129,000 |
| A turn's gets run together; messages leave in lockstep; blocks come from huge pages; no timers in a batch; parity on the homes | ddf149c | 11.1 | 142,000 to 173,000 |
| A sixth fewer instructions in the client, by callgrind | 793d1cf | 11.1 | 167,000, with Valkey at 130,000 in that run |
| The same with later fixes, timed for 30 s after 20 s of warm-up | 2b6dd7c | | 134,000 to 147,000, with Valkey at 120,000 to 131,000 |
| Parity on the standbys (`parity-on-standbys.md`), gets in batches (`batches-of-gets.md`), chunks taken early (`folding-cost.md`); timed the same way | 4a25b04 | 9.2 | 153,000 to 175,000, with Valkey at 114,000 to 127,000 |

The short runs flatter Tessera, because cleaning has not settled: 1.29 times Valkey became 1.12. Some of that fall may also be
the later fixes, which added a clock reading to each submit and a look at the sockets before each tick. They were not timed apart.

## What is left

This is a system-wide profile of the steady state shortly before 4a25b04, on ten cores of a newer machine (family 26), where a tick
takes about 700 us and Valkey's about 1,000. Twice Valkey is 500.

| part | us a tick | could it go? |
|---|---|---|
| Waking a sleeping processor: the sender's cost, about 10 us each time | 130 | Only with fewer messages and rounds. |
| The rest of the kernel: TCP, epoll, and copying 330 KB | 275 | The same. An eighth of it is copying. |
| The client library, with its copies and checksums | 160 | Perhaps a third. No function has 1% of the whole, and it waits on cold memory. |
| The servers' own loop, mostly cache misses | 50 | No: it reads the bytes. |
| The load generator and its check, which Valkey pays too, and the keepers' own code | 55 | |
| etcd | 10 | |

Counted on 4a25b04, a tick wakes servers 10.5 times, of which keepers cause 1.6, and its client sleeps 5.2 times where 5 is the least.
Keepers, with their share of the first four rows, are about a seventh of the whole (`folding-cost.md`).

So the kernel, the servers and the generator alone take the whole budget. The fewest messages that this layout allows
would gain at most 10% (`seven-messages.md`), and a free client library 30%. Both together would be near 2 times, and neither
is within reach. Twice Valkey needs cheaper messages than TCP gives between sleeping processes, or larger batches: at 512 in flight the
ratio is about 1.6. `batches-of-gets.md` has the designs that were tried there, and `tail-of-a-tick.md` those for the p99.

A second profile, of b746fd0 with call stacks, agrees. It gives these microseconds a tick, of 750:

| | client | servers | keepers |
|---|---|---|---|
| Sending: the wake-up, and the receiver's half of TCP, which loopback runs in the sender | 102 | 74 | 7 |
| The rest of sending, with its copy and its zeroed pages | 39 | 63 | 12 |
| Receiving, with its copy and its ACKs | 57 | 21 | 8 |
| Sleeping and waking | 19 | 28 | 6 |
| Own code and libraries, with the load generator's 40 | 229 | 52 | 21 |

The library's time is spread over 1,179 cache lines of code. Its worst instruction takes 3 µs a tick, and its worst hundred 63.
Link-time optimisation gained 0.5 to 3.3% in eight runs side by side, and is on. The limit on bursts and the other changes of that time took most of it back:
faa3bf6 ran 1.1, 0.3 and 0.4% ahead of b746fd0. Probes, polls and etcd take 29 µs a tick even in an idle cluster.

## Tried, and no gain

The bare-TCP program is `benchmarks/exchange.cpp` in commit 793d1cf.

| option | result |
|---|---|
| io_uring, with one system call and one wake-up for a round | Bare TCP, this pattern: 508 us against epoll's 488. With 32 messages: 1,465 against 1,215. The cost is in waking a halted virtual CPU, not in system calls. |
| No lease | 150,000 against 167,000, at 11.6 messages. The lease stays. |
| A profile for the compiler | With link-time optimisation, 5.7% and 2.9% side by side, of which that alone gives half. Not adopted: a stored profile goes stale. |
| Prefetching all the library's code as a tick begins | 289,300 against 288,700. It costs what it saves. |
| A receive buffer of 2 MiB; records of 1 KiB sent straight from the region; a first pass that touches each verb's page | Each within 2%, side by side. Not adopted. |
| Reno in place of this machine's BBR | 173,000 and 166,000, against 142,000 (a first run) and 170,000. Not adopted. |
| Everything pinned to 4 cores | 203,000, but Valkey rose to 160,000: the same ratio. |
| The value cache | It cannot help much here. With 64 clients writing, a key is unchanged between one client's gets about 9% of the time. It is off by default. |

## Thought about, and not built

- **Suppressing the client's bare ACKs.** They are a third of all segments, because ticks are 50 ms apart and the delayed-ACK
  timer is 40. Turning quick ACKs off would only move them to a timer, where no process is charged for them.
- **Checking records only after the next round has been sent,** so that the client sleeps once less: perhaps 2%.
- **One connection for a whole machine,** through an agent that merges its clients' ticks. Within a p99 of 1 ms it could merge about 1.6 ticks
  of this benchmark's 64 clients, and adds two wake-ups to each. A real machine has six clients, whose ticks would hardly ever meet.
- **Stripes sorted by temperature,** so that a tick skips the servers with cold data. The coldest sixth still gets 2.7 gets a tick, so 7% of ticks would skip it.
- **Log and publish in one round.** It sends the same nine messages, and saves the client one sleep of five.
- **Decoding one server's records from the others,** so that it gets no message. The extra 100 KB would cost more than the 40 µs that it saves.
- **Running all the servers on one core,** so that one wake-up serves six messages. It would speed up this benchmark, and no real cluster.

**Wrong guesses.** That an exchange would cost 15 us: it costs 45. That a request's own code would cost 0.3 us: a client
that sleeps for 50 ms wakes with nothing cached, and the first version spent 2 us on the 4 KB that each get touched. That
replies to one round would arrive together: they trickle in, and each set off a message of its own until steps were made
to wait for each other. That 25 ms and 0.5 ms timers cost alike: only the short one reprograms the hardware. That a profile of
the processes alone is fair: its timer made each wake-up look twice as dear, and a system-wide one does not.
