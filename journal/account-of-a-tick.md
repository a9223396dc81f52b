# Where a tick's time goes, and whether deeds stay

The figures are of builds between `af0906b4` and `a194c43f`, which were shelved.

**Problem.** The main job stood at 1.34 to 1.37 times Valkey, as in release 0.3.1, although the rows and [deeds](deeds.md) had landed since. The target is 2, **and it is missed.**

Unless said otherwise, figures are µs of CPU time for 242 operations, unencrypted and on loopback, on eight cores of a virtual machine whose other cores were busy. Variants ran at the same moment. No answer was wrong.

## The account

Three clusters ran the main job together, without link-time optimisation. One was a build from just after `af0906b4`, one was the flat prototype on a cluster of 0.3.1, and one was Valkey 9.1 with `WAIT`. The parts are timer samples, and the totals are the processes' clocks.

| part | the library | the prototype | Valkey |
|---|---|---|---|
| The generator and its checks | 41 | 52 | 46 |
| The client's own code | 216 | 61 | 27 |
| Checksums, copies and clocks in the client | 51 | 44 | 55 |
| The client's kernel | 244 | 260 | 225 |
| The servers' kernel | 200 | 213 | 406 |
| The servers' own code and libc | 125 | 138 | 784 |
| Keepers | 99 | 97 | |
| etcd | 15 | 15 | |
| Not sampled | 54 | 53 | 39 |
| **All** | **1,045** | **933** | **1,582** |
| Messages | 8.0 | 9.5 | 8.0 |

Another run gave 1,075, 928 and 1,599. In a third, the library of 0.3.1 took the prototype's place, and the totals were 1,278, 1,350 and 1,726.

A profile with call graphs, at 7.2 messages, split the kernel's 474 µs of system calls:

| | clients | servers |
|---|---|---|
| Waking the receiver's halted core | 97 | 35 |
| The rest of sending, with the receiver's half of TCP | 86 | 108 |
| Receiving | 24 | 26 |
| Bare ACKs that a receive sets off | 33 | 2 |
| epoll and sleeping | 28 | 26 |

Twice Valkey is 790 µs. **All that is not the client's own code takes 829,** or about 795 at seven messages. So even a library that cost nothing would only just get there, unless servers and keepers get cheaper too. One as cheap as the prototype would give 1.85.
Delaying the ACKs would only move them to a timer that no process pays for, so that was not done. The timers of epoll take 4 µs.

## The eighth message

Each message was traced to the call that asked for it. Half of all ticks read records from a seventh server, which should have held only parity. A server keeps its role [only while it has half the room of the emptiest](parity-on-standbys.md).
With logs that grow, and data on the standby, the home and the standby had 448 MiB free against 886, in a cluster that was 26% full. So they passed blocks on. That is a part of what seemed to have used up the gain of deeds.

A server with a copy now keeps its role down to a quarter. The cluster that showed the fault took 7.7 to 8.1 messages, and one with ample room takes 7.2 to 7.4. A message costs about 45 µs.
The price is that more blocks move later, as the cluster fills. A fuller cluster still pays the message.

## Deeds stay

One build ran with deeds, and with the claim and parity on the standby. The peak's runs went in turn, and overloaded the cores, so they say little.

| load | deeds | claims | messages |
|---|---|---|---|
| The main job | 963, 921, 1,042 | 992, 966, 1,087 | 8.1 and 9.15 |
| Ticks of 970 on 40 servers | 2,087, 1,502, 1,535 | 2,371, 1,678, 1,747 | 66 and 85 in a tick |
| 200 clients on ten servers | 1,799, 1,477, 1,612 | 1,802, 1,634, 1,728 | 19 and 21 |

The first run after each load gave 1,053 against 1,041, 1,403 against 1,607, and 1,472 against 1,473.

The p99 of gets was 1.5 to 1.8 ms with deeds and 1.2 to 1.4 without, because the home's records come with the publishes. Without `announce_message()` it was 1.7 and 1.5 against 1.5 and 1.4, for 0.85 more messages, and deeds then gained 3.1% and 2.1%.
It was kept, since even claims were slower than Valkey's p99 on 32 cores.

At 190 clients a tick took 7.6 messages and 804 µs. At 280, which was too many, it took 10.8. Writers then lose their processor while they hold a latch, and others give up waiting and claim.

## The library

A tick runs 844,000 instructions there, by callgrind, in 1,541 cache lines of code. No function has over 8%. Batches four times as large cost 162 µs for 242 operations, so about 45 of the 216 are fixed.
These builds had link-time optimisation. The figures are the change in the library's samples.

| change | runs | verdict |
|---|---|---|
| No link-time optimisation | 0%, +1% | So it had gained nothing. With `-fno-plt` it also made 517 calls within the library indirect. |
| Far more inlining | +6%, +3% | Not kept. |
| No `-fno-plt`, a put's buckets found once, no planner for a plain put, no needless sum of an epoch word, results built in place, an inline hash of keys and check of a plain get | -5, -4, -3, -8, -6, -8% | Kept. It is 69,000 instructions, and 0 to 3% of the client's whole time. The parts are too small to time alone. |
| Prefetching stubs, parties and tables of segments, and sorting the working set | +2, -1, 0% | Committed and reverted. |

The working set has 605 lines on eight servers, and is not used at all above 768. So a few more fields in `Shard` or `Link` could switch it off unseen.

## On 32 cores

These are runs, in order, of `tessera compare --cases main --warmup 30 --seconds 15` on a machine of their own, with link-time optimisation. `4ff9a7d1` has the changes above, and others to folds and servers.
The host kept the cores waiting in the first four runs, which hit Tessera in the first and, by its figures, Valkey in the second and fourth. **So only the last pair is a fair match: 1.41 times Valkey against 1.36, and 2.5% more work.**

| build | operations per CPU-second | Valkey's | ratio | messages an operation | p99, ms | Valkey's | seconds that the cores waited |
|---|---|---|---|---|---|---|---|
| `7f8429b0` | 129,139 | 124,173 | 1.04 | 0.032 | 8.3, 9.3 | 2.0, 5.0 | 124 |
| `4ff9a7d1` | 167,330 | 110,543 | 1.51 | 0.030 | 3.1, 3.4 | 3.4, 5.3 | 106 |
| `7f8429b0` | 159,035 | 125,281 | 1.27 | 0.033 | 4.1, 4.5 | 1.7, 4.4 | 19 |
| `4ff9a7d1` | 169,459 | 111,545 | 1.52 | 0.030 | 3.2, 3.5 | 3.0, 5.1 | 47 |
| `7f8429b0` | 165,161 | 121,724 | 1.36 | 0.032 | 3.4, 3.6 | 2.0, 3.6 | 1 |
| `4ff9a7d1` | 169,224 | 120,033 | 1.41 | 0.030 | 3.1, 3.4 | 2.0, 3.8 | 1 |

A tick there costs 1,430 µs, against about 1,045 on eight shared cores, and Valkey's 2,020 against 1,580. More of its wakings probably find a halted core, but that machine was not profiled. Both builds keep 2.2 times the data resident.

## Other costs

- A get of an absent key checked each of its 24 neighbours three times, which was 470,000 of 1,634,000 instructions in a tick of mostly such keys. It now does so twice. That was not timed.
- Blocking Python calls were suspected of being 20 to 50% slower than in 0.3.1. Two runs gave 20 µs of CPU time for a get against 18.4, and three noisier ones showed no difference. A shorter path for reads showed no gain, and was reverted.
- **A batched trade still costs 3.7 times two conditional puts,** against a limit of 3. Its profile is flat. It makes four writes and logs five values, so only a protocol with fewer could meet the limit.
- Nothing was built for [puts of 16 KiB or for `expire`](writes-as-rows.md).

## Wrong guesses

- That transactions, splits or paced folds had made the client slower. Its code took what it had taken before them.
- That the library's time follows its instructions. A twelfth fewer gave about a twentieth.
- Once more, that loads with many samples can be prefetched away.
