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

The short runs flatter Tessera, because cleaning has not settled: 1.29 times Valkey became 1.12. Some of that fall may also be
the later fixes, which added a clock reading to each submit and a look at the sockets before each tick. They were not timed apart.

## What is left

Twice Valkey means about 930 us a tick. In the short runs it took about 1,450.

| part | us a tick | how that is known |
|---|---|---|
| Ten empty exchanges and the tick's own wake-up | 490 | The same pattern over bare TCP. |
| The client library | 250 to 300 | perf. It is flat: no function has over 2%. |
| Folding, cleaning, probes and etcd, at both ends | about 230 | Keepers' and etcd's clocks, doubled for the servers' share. An estimate. |
| Copying and checking 330 KB | about 170 | perf. |
| The servers' own loop, mostly cache misses | 70 | perf. |
| The load generator and its check, which Valkey pays too | 70 | perf. |
| The rest: kernel paths that are colder than in the bare test, and one more message | about 150 | By difference. |

The six messages that fetch records cannot go. About 85 of a tick's gets are for cold keys, which lie on all six data
servers however they are sorted.

## Tried, and no gain

The bare-TCP program is `benchmarks/exchange.cpp` in commit 793d1cf.

| option | result |
|---|---|
| io_uring, with one system call and one wake-up for a round | Bare TCP, this pattern: 508 us against epoll's 488. With 32 messages: 1,465 against 1,215. The cost is in waking a halted virtual CPU, not in system calls. |
| No lease | 150,000 against 167,000, at 11.6 messages. The lease stays. |
| Link-time optimisation | 170,000 and 166,000, against 142,000 and 173,000. Not adopted. |
| Reno in place of this machine's BBR | 173,000 and 166,000, against 142,000 (a first run) and 170,000. Not adopted. |
| Everything pinned to 4 cores | 203,000, but Valkey rose to 160,000: the same ratio. |
| The value cache | It cannot help much here. With 64 clients writing, a key is unchanged between one client's gets about 9% of the time. It is off by default. |

## Thought about, and not built

- **Suppressing the client's bare ACKs.** They are a third of all segments, because ticks are 50 ms apart and the delayed-ACK
  timer is 40. Turning quick ACKs off would only move them to a timer, where no process is charged for them.
- **Two-round writes** (`claim-before-log.md`): 2 messages and 2 wake-ups fewer, perhaps 12%.
- **Reading records in place in the receive buffer:** perhaps 3%.
- **More garbage when memory is plentiful:** perhaps 3%, for a memory ratio of 1.8 in place of 1.6.

Together those might reach 1.4 times Valkey, and not 2.

**Wrong guesses.** That an exchange would cost 15 us: it costs 45. That a request's own code would cost 0.3 us: a client
that sleeps for 50 ms wakes with nothing cached, and the first version spent 2 us on the 4 KB that each get touched. That
replies to one round would arrive together: they trickle in, and each set off a message of its own until steps were made
to wait for each other. That 25 ms and 0.5 ms timers cost alike: only the short one reprograms the hardware.
