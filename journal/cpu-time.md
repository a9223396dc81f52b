# The last tenth of an operation's CPU time

## The problem

[After batches](figures-after-batches.md), the main job and the fleet's tick were both 1.5 times Valkey, where the target is 2. That code had not been profiled.

Unless said otherwise, figures are µs of CPU time for 242 operations. They come from four cores of an Intel Xeon (family 6, model 207) in a virtual machine that was busy compiling, over loopback.
Libraries were compared at the same moment on one cluster, with keys of their own, and changed places between runs. That resolves about 10 µs. No such run had a wrong answer.

## The profile

These are timer samples of `4c572dc7` without link-time optimisation, on eight servers at 6+1.

| part | main job | ticks of 972 | uniform keys | half writes | varying sizes |
|---|---|---|---|---|---|
| The library's own code | 369 | 252 | 384 | 685 | 321 |
| The client's checksums, copies and clocks | 125 | 102 | 132 | 177 | 130 |
| The generator | 63 | 49 | 62 | 94 | 57 |
| The client's kernel | 264 | 128 | 271 | 361 | 230 |
| The servers' own code | 204 | 136 | 275 | 317 | 204 |
| The servers' kernel | 224 | 125 | 298 | 340 | 221 |
| Keepers | 157 | 94 | 294 | 433 | 155 |
| etcd | 18 | 9 | 18 | 18 | 16 |
| Messages for a tick | 7.4 | 8.0 | 7.2 | 9.5 | 8.5 |

The run with half writes overloaded the four cores. At half the rate, and beside Valkey with `WAIT`, the main job stood at 1.50 times, uniform keys at 1.18 and half writes at 1.19.

**Nearly all of it follows the cache lines that are touched.** On this machine one core fetches a line in 10 to 16 ns, however far ahead it prefetches. Servers touch about 8,100 lines of their regions for a tick, which is 80 to 130 µs of the 155 that they spent there.
A keeper passes five times over each byte that it moves, and a part of 8 to 16 MiB has left the cache by each pass. Uniform keys and half writes differ from the main job chiefly in those bytes.

**Messages are at the floor of the layout.** A tick takes 7.3 where 7 is the least. On 40 servers in four groups it took 37.8, where 36 is the least.

## What each change gains by itself

| change | runs | verdict |
|---|---|---|
| **A server prefetches one line for each that it moves,** 64 ahead and into the second level | See below. | Kept. |
| **A batched put's request, frame and hint are fetched two puts ahead** | Clients, main job: -16, -6, -9. Ticks of 972 with half writes: -28, -43, -27. | Kept. |
| A get's hint is fetched for each trip, and not once | Ticks of 972: +3, +4, -10, -4. Main job: -8, +3. | Committed and taken out. |
| A submit does not put cancellations off | Ticks of 972: -4, -5, -6. Main job: -14, +7, 0. | Dropped. The profile gave it 30, but that is the wait for earlier stores. |
| The library's functions are linked in the order of their samples | -3, -22, -5, and later +7, -12, -1, -16 | Dropped. |
| A client sleeps on the last server that it wrote to, and not on all | -6, +14, +5, +16 | Dropped. These cores were never idle, which makes a waking cheap. |

A server's ways to prefetch were drawn at random for each turn of the main job, and timed by the processor's counter. Cells are its ticks for 64 bytes, in two runs.

| way | turns under 100 KB | longer turns |
|---|---|---|
| As before: a first line of every verb, and then up to 2 KiB of a verb at once | 54.8, 56.7 | 46.6, 46.1 |
| Line for line, 64 ahead, into the second level | 53.1, 50.3 | 44.0, 38.0 |
| The same into the first level | 54.8, 54.1 | 43.5, 40.2 |
| **Into the second, after a first line of every verb** | 53.6, 52.8 | 44.5, 38.6 |
| Into the second, 32 ahead | 52.5, 51.1 | 42.3, 40.8 |
| Into the second, 160 ahead | 52.6, 52.4 | 40.6, 39.2 |

The second row was chosen first. A small program then copied scattered bytes of 2 GiB in each way, six times on a quiet AMD EPYC of family 25. Cells are ns for 64 bytes.

| way | 30 reads of 1,264 bytes | a read of 256 KiB | a write of 256 KiB |
|---|---|---|---|
| As before | 8.4 to 9.0 | 3.7 to 4.6 | 4.2 to 4.7 |
| Line for line, into the second level | 9.0 to 10.4 | 3.8 to 4.2 | |
| **That, after a first line of every verb** | 7.3 to 7.8 | 3.9 to 4.3 | 4.1 to 4.5 |

So that processor needs the first lines, and they came back. Scattered reads gain 14% there, and long ones lose up to a tenth. By arithmetic a tick gains about 5 µs there and 10 on the Xeon, which is under 1%. Whole servers were not timed on the EPYC.

## A profile for the compiler

The library's time is spread over some 1,500 cache lines of code, which are cold at each tick. [An earlier trial](main-job-cpu.md) dropped a profile because it goes stale. Nothing else that is left gains as much, so it was tried again.
All these builds have link-time optimisation, and figures are the clients' against one with no profile.

| profile | main job | ticks of 972 | verdict |
|---|---|---|---|
| Used only when linking, so for layout and not for inlining | -41, +1, -52, -38 | | Dropped. |
| Of ticks and lone requests, with the targets of indirect calls, and cold code split off | -63, -46, -50, and later -49, -51, -53 | -25, -28, -22, -30 | Dropped. It takes every other call for rare. |
| **Of `benchmarks/train.sh`, which has every size, transactions and encryption too** | -34, -37, -35, of about 590 | -11, -17, of about 380 | Kept. |
| That, with cold code split off | -11, +8, -2, against the row above | | Dropped. |

So it gains 6% of a client's time on the main job, which is about 3% of the whole, and 3 to 4% at ticks of 972. Lone requests cost their clients 5 and 8% less. A trade cost 14.3 and 21.8 µs against 17.2 and 24.4, in single runs one after the other.
The last two builds of the table were of a somewhat later commit than the others.

A stale profile costs only its gain, function by function, and the compiler is told not to warn of it. Keepers and servers share some of the library's folders, which are so compiled for a client's use. **What that does to their time was not measured.**

The counters cannot be written as a client exits, since the benchmark's clients do not run their exit handlers. So they lie in a mapped file, which leaves out the targets of indirect calls.

## What was looked at and left

- **Encryption** took 155 µs in the cipher and about 35 in copies, beside a plain tick of 1,276. The cipher alone is over the target of 10%. Sealing in place would save part of the copies, and opening in place would need one.
- **Writes as rows.** In batches of 64, an update took 18 µs in all processes where a put took 17, and a change of expiry 17.5. A put with a request id is such a row, so a batch for it was not built. It was not timed itself.
- **Smaller parts for keepers,** which would stay cached. A part takes about 16 messages, and by arithmetic those cost what the cache would save.
- **An idle cluster** still wakes 1,200 times a second. Its rounds are those that find a dead server or keeper in time.
- **xxHash built by clang for AVX-512** took 45 ns for a record against 67. It would need a second choice of vectors, for under 1%.

## Wrong guesses

- That a server's prefetches were badly timed. Alone, the new way moved long runs a third faster, and in a busy server an eighth.
- That the first line of every verb could go, since the Xeon did not miss it.
- That a deed could be stored without a swap. It has six bytes, and not eight.

## Where it meets the rest

The tests of `tests/library` pass on the library that is compiled by the profile. Nothing else here changes a verb, an answer or the order of two steps. A prefetch is never read. A server still moves each word by one atomic access, which `Threads.TearNoWord` and its neighbours check.
