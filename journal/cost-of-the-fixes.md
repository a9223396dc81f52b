# What the fixes of 0.2.0, 0.3.0 and 0.3.1 cost

`tessera compare --cases main --only tessera --warmup 20 --seconds 15`, alternately on an otherwise idle machine with 32 AMD EPYC cores, over loopback and so without encryption.

| commit | operations per CPU-second | p50 of gets, µs | p99 of gets and writes, ms | resident bytes for each stored |
|---|---|---|---|---|
| `7f6d071` | 181,149 | 795 | 2.3, 3.7 | 1.89 |
| `6222821` | 193,464 | 909 | 2.2, 3.3 | 1.96 |
| `7f6d071` | 174,766 | 868 | 2.4, 3.7 | 1.87 |
| `6222821` | 184,468 | 958 | 2.5, 3.9 | 1.98 |
| `7f6d071` | 161,815 | 934 | 2.4, 3.7 | 1.88 |
| `6222821` | 167,834 | 1,065 | 2.5, 3.8 | 1.96 |

The CPU time is the same within the spread. The median get takes 10 to 14% longer in each pair, and the servers have 4 to 6% more memory resident. The host held the last run up for 7.7 CPU-seconds.
These figures are of all changes together. No fix was timed by itself.

## A killed home

`tessera measure failover --keys 6000000 --memory 3GiB -- --prefault`, in the same way. No operation failed. The time of the rebuild itself was not kept.

| commit | longest wait, ms | p99 of gets, ms | p99 of writes, ms |
|---|---|---|---|
| `7f6d071` | 194, 188, 193 | 7.3, 6.2, 6.4 | 12.6, 11.9, 11.4 |
| `6877f86` | 174, 213, 169 | 4.6, 9.0, 4.4 | 7.0, 11.3, 7.0 |

## The fills of chunks, and the fixes beside them

The main job again, in the same way. The later commit adds a small WRITE to each copy of every write (`damage-that-undoes-a-write`), and the guard against cancellation to each call.

| commit | operations per CPU-second | p50 of gets, µs | p99 of gets and writes, ms |
|---|---|---|---|
| `5640539` | 171,476 | 1,032 | 2.5, 3.8 |
| `e107bfe` | 152,193 | 1,196 | 2.7, 4.0 |
| `5640539` | 185,393 | 967 | 2.3, 3.4 |
| `e107bfe` | 169,269 | 1,049 | 2.5, 3.8 |
| `5640539` | 169,905 | 1,049 | 2.5, 3.9 |
| `e107bfe` | 168,166 | 1,065 | 2.6, 3.9 |

The later commit is worse in each pair, by 11%, 9% and 1% of the operations per CPU-second. Resident memory is the same. No fix was timed by itself.

A killed home, measured as above. No operation failed.

| commit | longest wait, ms | p99 of gets, ms | seconds until whole, after losing 1.75 GB |
|---|---|---|---|
| `5640539` | 195, 250, 189 | 5.2, 24.9, 4.7 | 2.33, 2.29, 2.30 |
| `3cacc7f` | 204, 216, 222 | 5.6, 9.2, 7.7 | 2.34, 2.30, 2.34 |

## All fixes up to 0.3.0

These are runs of `7f6d071` against `abd95f6`, which has the slots' anchors and the keepers' stamps. It does 12%, 11% and 7% fewer operations per CPU-second.

| commit | operations per CPU-second | p99, ms | resident bytes for each stored | longest wait at the kill, ms | seconds until whole |
|---|---|---|---|---|---|
| `7f6d071` | 172,632 | 2.3, 3.7 | 1.87 | 188 | 1.7 |
| `abd95f6` | 151,903 | 2.7, 4.2 | 1.98 | 190 | 2.1 |
| `7f6d071` | 176,397 | 2.4, 3.7 | 1.88 | 186 | 1.9 |
| `abd95f6` | 157,360 | 2.8, 4.3 | 2.00 | 190 | 2.4 |
| `7f6d071` | 175,483 | 2.4, 3.7 | 1.88 | 193 | 1.9 |
| `abd95f6` | 163,505 | 2.6, 3.8 | 1.98 | 218 | 2.3 |

The median get takes 1,196, 1,130 and 1,081 µs, against 877, 860 and 852. The host held the later commit's runs up for 17, 4 and 29 CPU-seconds, and the earlier one's for under 1.

Through `tessera gateway --unordered`, on the default local cluster with `--memory 2GiB`, `redis-benchmark -c 32 --threads 4` gave these rates in thousands a second, alternately. It rounds a run's time to a quarter of a second.

| load | `7f6d071` | `276bf7c` |
|---|---|---|
| 2 million `GET`s of absent keys, in pipelines of 16 | 1,142, 1,332, 1,332 | 666, 615, 615 |
| 2 million `SET`s of new keys with 30 bytes, in pipelines of 16 | 381, 444, 420 | 363, 363, 363 |
| 200,000 `INCR`s of 10,000 keys, one at a time | 47, 47, 47 | 44, 47, 44 |

A get of an absent key costs about twice as much. It no longer has a copy of the index to go by, and it reads the anchors too; those two were not timed apart. Encrypted links were not timed.

## All fixes up to 0.3.1

[The figures below](#the-figures-that-031-published) have the runs of `7f6d071` against `bbf6fee`. It does 8% fewer, 1% fewer and 8% more operations per CPU-second. No change since 0.3.0 was meant to save CPU time,
so the better figures are probably the spread of the machine.

| measure | `7f6d071` | `bbf6fee` |
|---|---|---|
| The median get, µs | 836, 893, 942 | 1,114, 1,081, 999 |
| The p99 of gets in the run with a killed home, ms | 6.8, 6.0, 7.7 | 5.9, 21.5, 22.3 |

The longest wait at the kill is worse in each pair, by 20, 43 and 53 ms, and the rebuild takes a third longer. The host held the later commit's runs up for 37, 32 and 14 CPU-seconds, and the earlier one's for under 1.
No fix was timed by itself.

## The figures that 0.3.1 published

**The main job does 167,000 operations for each CPU-second, and a killed home holds requests up for about 240 ms.** Those are medians. The first is within the spread of 0.1.0, but was a tenth below it in
[runs of 0.3.0](cost-of-the-fixes.md#all-fixes-up-to-030). These are the runs, in order, of
`tessera compare --cases main --only tessera --warmup 20 --seconds 15` and `tessera measure failover --keys 6000000 --memory 3GiB -- --prefault`. No operation failed.

| build | operations per CPU-second | p99, ms | resident bytes for each stored | longest wait at the kill, ms | seconds until whole |
|---|---|---|---|---|---|
| 0.1.0 | 175,345 | 2.3, 3.7 | 1.86 | 179 | 1.9 |
| `bbf6fee` | 161,545 | 2.7, 4.2 | 2.00 | 199 | 2.5 |
| 0.1.0 | 169,355 | 2.5, 3.9 | 1.88 | 194 | 1.7 |
| `bbf6fee` | 167,178 | 2.8, 4.1 | 1.98 | 237 | 2.3 |
| 0.1.0 | 162,444 | 2.7, 4.0 | 1.88 | 195 | 1.8 |
| `bbf6fee` | 176,030 | 2.5, 3.8 | 1.99 | 248 | 2.5 |

**At `8cbd892` the main job did 173,000 operations for each CPU-second, which was 1.38 times Valkey.** Those are medians. The target of 2 times is missed, and so are those for the p99, of 1 and 2 ms.
Release 0.1.0 (`7f6d071`) did 166,000, and the difference of 4% is within the spread of its runs. These are the runs, in order, of `tessera compare --cases main --warmup 20 --seconds 15`.
The **probe** is a separate program that sends the same messages and bytes with no store behind them. Tessera costs 1.8 to 2.1 times as much, against a target of 1.35.

| commit | operations per CPU-second | Valkey | ratio | p99, ms | Valkey's | the probe |
|---|---|---|---|---|---|---|
| `7f6d071` | 154,606 | 123,584 | 1.25 | 2.7, 4.0 | 1.9, 4.1 | 336,000 |
| `8cbd892` | 172,951 | 125,544 | 1.38 | 2.5, 3.7 | 2.0, 3.5 | 359,000 |
| `7f6d071` | 165,642 | 121,703 | 1.36 | 2.3, 3.7 | 2.0, 3.3 | 332,000 |
| `8cbd892` | 169,549 | 134,114 | 1.26 | 2.8, 4.1 | 2.5, 4.1 | 344,000 |
| `7f6d071` | 170,596 | 124,396 | 1.37 | 2.7, 4.0 | 2.8, 4.4 | 343,000 |
| `8cbd892` | 180,932 | 129,326 | 1.40 | 2.5, 3.7 | 1.6, 2.9 | 321,000 |

In the median run, an operation costs 3.1 µs in clients, 2.3 in servers, and 0.4 in keepers and etcd. Valkey's costs 2.1 in clients and 5.9 in servers.

## The fixes since 0.4.0

`tessera demo` ran on `285443c9` and on `7e01a310` in turn, three times each, on an idle machine with 32 cores. No run had a failed operation, a lost write or a wrong answer.

| | `285443c9` | `7e01a310` |
|---|---|---|
| CPU-seconds of the whole machine | 112.7, 99.0, 96.7 | 94.8, 92.6, 92.5 |
| Longest wait, ms | 155, 161, 160 | 154, 150, 157 |

The main job has no transactions, syncs or backups, and what the fixes cost those has not been timed. [Atomic commands in the gateway](bugs/mset-is-seen-in-part.md) cost much.

`benchmarks/archive.py 1` and the demo then ran on `131b0045` and on `9022bed4`, in the same way. The later one has a CAS more for each chunk, a second receipt in keepers' writes, and a second sync for each batch of an archiver. No run had a wrong answer, and no demo lost a write.

| | `131b0045` | `9022bed4` |
|---|---|---|
| CPU-seconds with nothing archived | 28.7, 24.9, 22.8 | 24.7, 23.5, 23.1 |
| CPU-seconds with every key archived | 32.2, 31.9, 30.4 | 33.0, 30.4, 32.8 |
| A synced purchase, median ms | 11, 12, 10 | 12, 11, 11 |
| Its p99, ms | 82, 52, 67 | 44, 47, 76 |
| The demo's longest wait, ms | 153, 155, 156 | 160, 152, 154 |

Transactions, the gateway and `--lease-ms 0` were not timed.

The demo ran once more on `285443c9` and on `28221a92`, in the same way, on a host with other work. No run had a failed operation, a lost write or a wrong answer.

| | `285443c9` | `28221a92` |
|---|---|---|
| CPU-seconds of the whole machine | 134.9, 96.0, 109.3 | 105.4, 108.3, 109.0 |
| Longest wait, ms | 171, 158, 164 | 157, 166, 159 |

It ran a last time on `285443c9` and on `bfa93575`, in the same way and with no such fault. The median of the CPU-seconds was 6% higher, which is inside the release's range.

| | `285443c9` | `bfa93575` |
|---|---|---|
| CPU-seconds of the whole machine | 120.3, 90.9, 93.0 | 99.3, 98.6, 97.2 |
| Longest wait, ms | 176, 152, 157 | 151, 157, 155 |

### The order of writes in the gateway

`redis-benchmark` ran with 50 connections against one gateway on a cluster of `tessera up`, on `48b2b909` and `f87096f6` in turn. The later one polls the sockets once more for each read that has a write. The tool measures time in quarters of a second, so these rates are coarse.

| thousands a second | `48b2b909` | `f87096f6` |
|---|---|---|
| `SET` of 100,000 keys | 64, 67, 64 | 64, 64, 64 |
| `INCR` of them | 67, 70, 67 | 67, 70, 67 |
| `GET` of them | 123, 123, 123 | 123, 123, 123 |
| `SET` in pipelines of 16 | 80, 80, 75 | 77, 77, 77 |
| `INCR` of one key | 12.1, 12.1, 12.1 | 12.1, 11.1, 11.1 |

On three busy cores, two runs had shown `SET` and `INCR` 10 to 16% slower.
