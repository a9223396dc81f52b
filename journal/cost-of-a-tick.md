# What stands between the main job and twice Valkey

**Problem.** A tick of the main job, which is 242 operations, costs about 1,320 µs of CPU time in all processes. Twice Valkey would be about 950. A bare probe that sends
the same nine messages with no store behind them costs about 775. The [new engine](client-engine.md) had gained nothing, and its profile was flat. So the question was what the
other 545 µs consist of, and whether any design removes them.

**Method.** Runs in turn differ by 4% or more on these machines, which hides every change below. So two or three clusters ran the main job at the same moment on the same 12 cores, and met the same
noise. Copies of one build then agree within about 2%. The machine had EPYC cores of family 26, and its other cores were busy. Commit `00d5324` has most of the variants, each behind a bit of the environment variable `X`.

## Where the time goes

This is one profile, in µs a tick. It was taken at a busy time, when a tick cost 1,680, so only its proportions count.

| part | Tessera | the probe, which cost 1,030 in all at a like time |
|---|---|---|
| The kernel, in clients and servers | 860 | Nearly all the rest |
| Servers' own code, nearly all of it waiting for memory in prefetches and copies | 135 | 50 |
| Checksums and copies in clients | 50 | 11 |
| The client library: submitting 70, gets 90, writes 65, the state machine 42, links 47, results 24, leases and chunks 23, the clock, `malloc` and the rest of libc 36 | 397 | none |
| The load generator and its check of every answer | 88 | none |
| Keepers and etcd. An idle cluster costs 47 in all, of which etcd's answers to the keepers' reads are 12. | 87 | none |

Half of a tick is the kernel's, and the probe pays that too. About 255 µs of it is the interrupt that wakes a sleeping virtual core: a tick has nine wakings of servers and four of the client.

## What was tried

Each row gives the variant's figure and then that of the unchanged code beside it, in µs a tick.

| variant | with it | without | verdict |
|---|---|---|---|
| No prefetching of the operations that a reply will step (bit 0) | 1,487 | 1,429 | The prefetching stays. Caches are cold in every round, even on the same virtual core. |
| Gets check their records while the standby logs the writes (bit 1) | 1,277 | 1,278 | The client sleeps 3.3 times a tick and not 4.3, but touches every get once more. |
| No copy of a request, tickets freed at once, no branch for each slot of a bucket, hints prefetched in one loop | 1,415, 1,422 | 1,407, 1,429 | No gain. The first three stay, because they are no more code. |
| 4,096 or 1,024 hints in place of 32,768, to touch fewer pages (bits 16, 17) | 1,439, 1,442 | 1,432 | Fewer misses of the TLB, and more buckets to read. |
| Servers prefetch each verb's first line further ahead (bits 8, 9) | 1,323, 1,349 | 1,314 | No gain. |
| Servers copy long runs with `memcpy`, which gives up whole words | 1,258 | 1,275 | Within the noise, and not safe. |
| The library with profile-guided optimisation | 1,373, 1,416, 1,482, 1,388 | 1,397, 1,472, 1,503, 1,398 | About 2%. Not kept: it needs a generated profile in the repository or a second build, and it slows the paths that were not trained. |
| Its hot functions linked next to each other | 1,487, 1,418 | 1,503, 1,398 | No gain. |
| Far more inlining | 1,255, 1,303 | 1,271, 1,295 | No gain. |
| Optimised for size | 1,295, 1,323 | 1,271, 1,295 | 2% worse. |
| Clients spin and never sleep | 4,845 | | It starves the servers of cores. |
| **Plain puts in two rounds**, as a prototype with no claim, no check of the key and no confirming (bit 3) | 1,588, 1,349, 1,829 | 1,656, 1,439, 2,016 | 4 to 9%, at best. |

**The put in two rounds** would take the ratio to Valkey from about 1.35 to 1.45, and only if its safety rules were free. The benchmark's check found 90 to 140 wrong answers in each run of the prototype, since two
keys can share a fingerprint. It cannot close the gap, so it was not timed at the peak, and was not built.

**Datagrams** are worth at most another 9%: see [their own page](sockets-and-datagrams.md). Both together would give about 1.6 times Valkey. Twice Valkey needs a client library that costs nothing as well.

**Requests that arrive one by one** were tried with shared messages from two or three requests in flight, and not from nine (bits 12 to 14). That sent 22% fewer messages, cost the same CPU time, and raised the median by up to a half.

## Wrong guesses

- That the count of instructions sets the library's time. It runs about 800,000 in a tick, and neither inlining nor trimming moved the total. Taking away one stall exposes the next that it had overlapped.
- That a message is the unit of cost. A waking is. Two messages that reach a server back to back cost little more than one.
- That the library is slow only because it wakes with cold caches once a tick. Two clients that never pause spent about 260 µs in it for each 242 operations, against 300 to 350.
- That narrower state for each get would help much. Its lines are prefetched in runs, and so are cheap. An array of gets was [timed later](roofline-of-a-tick.md), and gained 2 to 3%.
