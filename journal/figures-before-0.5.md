# Figures of the builds before 0.5.0

The manual gives the figures of one build. These are the runs that it gave until `209b6c9d`, many of which have not been repeated since. [Benchmarks](../docs/benchmarks.md) defines the loads.

These figures are of `8cbd892`, unless their section names another build. Apart from `7f6d071`, which is 0.1.0, those are development builds of 0.2.0 that lack most of its fixes and are not in the
published history. Only the first section and that on encryption are of this release, so the other rates may be off by a tenth. The figures come from a virtual machine with 32 AMD EPYC cores, over loopback TCP and so without encryption.
Its host is shared, and the host's load can halve a figure, so every run is shown. The other store is Valkey 9.1.0 with one replica and `WAIT`. No run gave a wrong answer.

## CPU time

**The main job does 171,000 operations for each CPU-second, which is 1.36 times Valkey.** Those are medians. The target of 2 times is missed, and so are those for the p99, of 1 and 2 ms.
These are the runs, in order, of `tessera compare --cases main --warmup 30 --seconds 15`. No operation failed. `3489eca` is a development build without [deeds](deeds.md), transactions or logs that grow.

| build | operations per CPU-second | Valkey | ratio | p99, ms | Valkey's |
|---|---|---|---|---|---|
| `3489eca` | 189,098 | 136,279 | 1.39 | 2.2, 3.7 | 1.8, 3.2 |
| `dd5d2f0` | 167,524 | 123,650 | 1.35 | 3.8, 4.2 | 2.2, 4.1 |
| `3489eca` | 176,670 | 130,075 | 1.36 | 2.7, 4.1 | 2.3, 3.7 |
| `dd5d2f0` | 168,199 | 122,926 | 1.37 | 3.4, 3.7 | 2.9, 4.7 |
| `3489eca` | 172,049 | 124,911 | 1.38 | 2.6, 4.0 | 1.8, 3.8 |
| `dd5d2f0` | 175,892 | 131,611 | 1.34 | 3.2, 3.4 | 2.1, 3.8 |
| `3489eca` | 155,612 | 107,935 | 1.44 | 3.9, 5.8 | 10.9, 17.6 |
| `dd5d2f0` | 173,876 | 127,160 | 1.37 | 3.3, 3.7 | 1.9, 3.9 |

In another series, with a warm-up of 20 s, 0.3.1 did 1.37, 1.31 and 1.29 times Valkey.

The **probe** is a separate program that sends the same messages and bytes with no store behind them. In earlier runs it did 321,000 to 359,000, so Tessera costs about 1.8 times as much, against a target of 1.35.

In 0.3.1, a killed home held requests up for 199, 237 and 248 ms, and the cluster was whole within 2.5 s. Those are runs of `tessera measure failover --keys 6000000 --memory 3GiB -- --prefault`.

In a run of `99e1c62`, an operation cost 2.8 µs in clients, 2.1 in servers, and 0.5 in keepers and etcd. Valkey's cost 2.1 in clients and 5.9 in servers. At `dd5d2f0`, 2.2 bytes are resident for each that is stored.
[The journal](roofline-of-a-tick.md) compares each part with the least that it could cost.

The other loads were run three times for 3 s, while the host was busy. Each misses its target for CPU time.

| load | operations per CPU-second, over Valkey's | target | median p99, ms | Valkey's |
|---|---|---|---|---|
| Uniform keys | 1.08, 1.27, 1.29 | 2 | 3.0, 4.5 | 2.0, 4.3 |
| 64 requests in flight | 1.26, 1.17, 1.29 | 2 | 1.7, 3.0 | 0.6, 1.9 |
| 512 requests in flight | 1.19, 1.32, 1.42 | 2 | 3.3, 7.0 | 3.4, 22.0 |
| 50% writes | 1.07, 1.13, 1.13 | 1.5 | 3.7, 5.7 | 2.1, 3.9 |
| Requests that arrive one by one (`poisson`) | 0.74, 0.76, 0.76 | 1.2 | 5.9, 8.5 | 14.5, 40.4 |

## Peak and overload

The **peak** is the highest rate that ten servers at 8+1 hold with a p99 of 5 and 10 ms, with the clients on the same machine. The target of 4.4 million operations a second is missed.
These are three runs of `tessera measure peak --steps 450,700,909 --warmup 5 --seconds 10` on a busy host, so they are shorter than the 30 s that the definition asks for. No operation failed.
The limit is CPU time, of which clients take about three fifths.

| clients | millions done a second | p99 of gets, ms | p99 of writes, ms | held |
|---|---|---|---|---|
| 450 | **2.18** | 4.9, 4.1, 4.4 | 8.2, 6.6, 6.9 | Yes |
| 700 | 3.36 | 197, 176, 159 | 281, 247, 220 | No |
| 909 | 4.24, 4.30, 4.30 | 1,258, 696, 671 | 1,661, 1,040, 1,015 | No |

One run of the full 30 s, on a machine with newer cores (EPYC family 26) and at `ed2114c`, held 600 clients, which is **2.9 million** a second, with a p99 of 3.9 and 7.1 ms. It missed with 750 clients, at 3.6 million and
a p99 of 6.1 and 11.5 ms. With 909 it fell behind: it did 3.8 million, and the p99 was 7.4 s, which includes the time for which refused operations were repeated.

In one encrypted run of `benchmarks/overload.py` at `d20bf13a`, the cluster had one core, on which its peak is about 340,000 a second. Then 350 clients started at once, offered five times that, and dropped what was refused.
It did 440,000 to 940,000 a second, **no operation failed, and no server was taken for dead.** Admitted gets had a p99 of 0.7 to 1 s after the first five seconds, and the longest wait was 8.3 s. A second after the overload the p99 was 7 ms.

## Losing a server

These are runs of `tessera measure failover -- --prefault` at `bda1be4`, in which the home of the shards is lost. No operation failed or ended as unknown.

| case | longest wait, ms | worst p99 of a second, over normal | target |
|---|---|---|---|
| The home is killed under the main job. | 160, 149, 170 | 1.1, 0.5, 1.1 | 250 ms and 3 times are met. |
| The same on release 0.1.0. | 190, 245, 208 | 1.1, 1.8, 1.1 | |
| The home goes silent under the main job. | 800, 681, 817 | 1.2, 1.0, 1.2 | 1 s and 3 times are met. |
| The home, its keeper and the leader of three etcd members are frozen together, under a quarter of the main job (`d5f15b9`, by hand, on a busy machine). | 1,899, 1,703, 1,631 | | 3 s is met. |

## Faults near the peak

**Near the peak the p99 is back within 2 s of a home's crash, but most of the targets for the longest wait are missed.** These are runs of
`benchmarks/faults.py --keys 1000000 --rate 2543000 --seconds 12 -- --memory 4GiB --prefault` at `393e809`. The targets are for 70% of the peak, and that rate was about 90% of what the machine held at the time. No operation failed.

| event | longest wait, ms | target | worst p99 from 2 s on, over normal |
|---|---|---|---|
| The home is killed. | 550, 644, 599 | 500 | 2.8, 2.8, 1.8 |
| The home goes silent. | 4,628 | 1,000 | It is up to 3 s, and still 8 times normal after 6 s. |
| The killed server returns. | 42, 47 | 250 | 2.1, 2.7 |
| A keeper is killed. | 556 | 250 | 1.3 |
| The home is drained. | 1,641 | 250 | It is 130 to 420 ms while the shards move. |
| A twentieth of the clients freeze, and the figures are the others'. | 9 | | 1.0 |

![The p99 of each second, before and after a fault](../docs/figures/failover.svg)

In three earlier runs, when the same machine was quieter and about that rate was 70% of its peak, a killed home cost 425 to 460 ms, and a silent one 2.7 s. A drain then cost 231 ms in its first three seconds, and the index's growth 557 ms.
[The journal](log-under-a-burst.md#what-remains) says where the time goes.

## Limited links

These are runs at `7958889` on eight cores, encrypted, with ten servers at 8+1. `tc` limits each keeper's link to 250 Mbit/s unless the command says otherwise.

| command in `benchmarks/` | result | target |
|---|---|---|
| `tail.py --clients 2 12`, at `86ea4be8` | With servers' links of 100 Mbit/s, keepers' of 1,000 and a round trip of 2 ms, the median is 6.8 ms at light load, and 8.3 at about 70% of the top rate. | Twice the first is met. |
| `busy_links.py` | From 10 s after a home is killed, the p99 is about 32 ms, and over 3 times its normal 9.6 ms in 30 of 45 s (at `aa75a2fc`). No request fails. | None is slow, which is missed. |
| `busy_links.py --fault silence` | It is over 3 times normal in 15 of 45 s. | The same, and missed. |
| `rebuild.py --keepers 8` | A rebuild takes 82% of what the keepers' links have to spare. | 70% is met. |
| `rebuild.py --mbit 20000 --keeper-mbit 20000 --rate 1000 --keys 4000000` | It costs the keepers 6.4 CPU-seconds a GB. | 2.5 is missed. |

## Large shards and large fleets

**With shards as large and as busy as a fleet's, every target is met.** `benchmarks/faults.py --seconds 40` loads 32 million keys into two shards, and runs 547,000 operations a second.
These are three runs of `393e809` on a machine of their own. The load took 55 to 68 s, and no operation failed or was refused.

| event | longest wait, ms (target 500) | worst p99 from 2 s on, over normal (target 3) | seconds until whole |
|---|---|---|---|
| The home is killed. | 198, 195, 193 | 1.5, 1.6, 1.9 | 13, 12, 12 |
| It returns. | 29, 12, 13 | 1.7, 1.1, 1.5 | 16, 5, 5 |
| A keeper is killed. | 24, 11, 11 | 1.7, 1.1, 1.3 | It stays whole. |

One run of `8b0d51f` used 62 virtual machines, joined by tunnels that carry only about 35,000 messages a second each. It had 40 servers of 22 GiB in four groups at 8+1, 420 million keys, which made it
86% full, and 1,800 clients at 130,000 operations a second, with encryption. Of those clients, 24 ran the main job, and the table is theirs. None of their operations failed, and a checked history of 1.3 million operations broke no promise.

| phase | p99, ms | longest wait |
|---|---|---|
| Normal | 14 to 22 | 54 ms |
| A home's machine is destroyed, and the cluster is whole after 147 s. | 18 to 24 during the rebuild | 1.4 s |
| A keeper's machine is destroyed. | 14 to 20 | 133 ms |
| 1% of packets are lost; 5% are. | 390 to 560; 660 to 700 | 0.8 s; 1.5 s |

The other clients made 8 operations a second each, and five of their eight machines fell into congestion for up to 50 s at a time, in which 127,000 of 5.5 million operations failed. The client has since been changed
for both that and the packet loss, but this run has not been repeated.

These are single runs on one machine, at `d5f15b9` or `7fdaea0`:

| load | result |
|---|---|
| 1,500 clients make 110,000 puts a second. | The p99 is 4 ms, and none fails. |
| 256 clients increment one key beside the main job (`tessera measure counter`). | They make 2,000 to 2,250 increments a second, and none waits over 423 ms. The other keys' p99 rises by 5% to 19%. |
| Gets choose among 30 million keys of 8 bytes, against 300,000. | Each receives 316 bytes, against 292. On a busy machine it cost the client 2.2 µs, against 1.0. |
| Shards move to a second home while 48 clients write. | The longest write takes 32 ms. Later runs of `ed2114c` gave 292 ms on a machine that may not have been quiet, and 1.2 s on an overloaded one. |
| A home is killed in a cluster that is 82% full and takes 300,000 puts a second. | No put fails, and the longest wait is 200 ms. |

## Memory

In one run of `tessera measure memory` on `e319636`, 4.3 GB of live keys and values at 8+1 used 1.46 times their size under the main job, and 1.19 times at rest. The servers'
resident memory was 1.58 times the live bytes. Valkey with one replica takes 2.41 times.

In one run of `benchmarks/capacity.py`, six servers of 256 MiB at 4+1 refused values of 8,000 bytes once those took 46.5% of their memory. `tessera size` had predicted 46.4%.

## Each call

This is one run of `tessera measure calls` on `35991e4`, built without link-time optimisation, on a busy machine. Each cell gives the median time of a call alone, and then the CPU time of each call in a batch, both in µs.
Most keys are new to the client, so a get takes 2 round trips and a write 4. `expire` reads the whole value and writes it again.

| call | 8 B | 1,200 B | 16 KiB | 1 MiB |
|---|---|---|---|---|
| `get` | 88; 3 | 73; 4 | 86; 13 | 754; 982 |
| `insert` | 68; 6 | 197; 14 | 82; 95 | 1,065; 3,497 |
| `put` | 102; 4 | 184; 15 | 145; 97 | 958; 4,399 |
| `put-if-version` | 74; 9 | 141; 14 | 174; 96 | 1,622; 4,090 |
| `update` | 186; 7 | 130; 12 | 250; 112 | 2,228; 5,723 |
| `expire` | 201; 7 | 197; 13 | 150; 103 | 2,032; 5,291 |
| `delete` | 178; 5 | 160; 7 | 223; 24 | 688; 966 |

These are the times of lone calls in µs, from one run of `api_speed` and `benchmarks/api_speed.py` on eight cores. The transactions have two keys, and follow each other on the same keys, so their times include the tidying up.

| interface | value | `put` | `commit` | `snapshot` | function |
|---|---|---|---|---|---|
| C | 1,200 B | 173 | 759 | 168 | 851 |
| C | 1 MiB | 1,613 | 9,112 | 1,139 | 9,768 |
| C++, blocking | 1,200 B | 180 | 781 | 178 | 911 |
| Python, blocking | 1,200 B | 305 | 1,072 | 232 | 1,070 |
| Python, asyncio | 1,200 B | 283 | 812 | 236 | 1,499 |

In C, a lease request took 209 µs, an addition to a counter 230, and reading the counter 526. In one run of `counter_load 1800 16 10 6`, 1,800 clients each raised one counter every 16 ms while a home was killed.
All 1,125,006 additions were counted once. Those clients polled once a tick, and an addition was confirmed after a median of 0.5 s, and at most 2.0 s.

## Backups

A backup at one instant of 1.5 million keys of 1,200 bytes paused each of four idle shards for 22 to 31 ms, and took up to a fifth longer than a scan, in two runs on an overloaded machine.

The next figures are of scans, in release 0.1.0, from `benchmarks/backup.sh`, with 8 threads and 8 servers at 6+1, on a quiet 32-core AMD EPYC virtual machine. Each range is of three runs.
Backup includes the final sync, and restore includes the check. Memory does not grow with the size of the file.

| values | file | backup | its memory | restore | its memory |
|---|---|---|---|---|---|
| 100 B | 0.4 GB | 846-943 MB/s | 61 MiB | 125-132 MB/s | 79 MiB |
| 1,200 B | 1.8 GB | 1,740-2,176 MB/s | 52 MiB | 706-733 MB/s | 79 MiB |
| 4 MiB | 1.7 GB | 539-2,839 MB/s | 62 MiB | 910-984 MB/s | 172 MiB |

The goal is 500 MB/s each way, and restore misses it with small values: one home takes about a million new keys a second. `tessera tune
--homes 4` and `--threads 16` about double a restore's speed. A backup uses at most one thread for each shard.

## The archive

`benchmarks/archive.py` runs the main job on eight servers at 6+1, with and without two archivers that keep every key, beside a client that syncs. These three runs were over plain loopback, on an overloaded machine.

| | nothing archived | every key archived |
|---|---|---|
| CPU-seconds of all processes | 21.2, 19.6, 19.3 | 28.1, 27.5, 30.1 |
| A put, and its sync if it is archived: median in ms | 1, 1, 1 | 13, 17, 20 |
| Its p99 | 36, 14, 27 | 99, 117, 128 |

So archiving every key adds about 43%, and the goal is 25%.

## Encryption

These are microseconds of CPU time for one tick of the main job, which is a batch of 242 operations, in three runs, with 16 clients, 250,000 keys and eight servers at 6+1. The clusters ran side by side
on eight cores of an AMD EPYC virtual machine with AVX-512. To repeat it, run `tessera bench` with and without `encryption = "always"`.

| | clients | servers | keepers and etcd | all |
|---|---|---|---|---|
| plain | 420, 318, 344 | 233, 196, 215 | 92, 83, 89 | 745, 597, 648 |
| encrypted | 460, 356, 389 | 290, 253, 274 | 107, 100, 106 | 857, 708, 769 |

An encrypted connection takes one more round trip to set up, and costs the server
about 0.8 ms of CPU time, against 0.15. So 1,800 clients that reconnect at once need 0.2 s, against 0.03.

## The gateway

`benchmarks/gateway.sh` runs `valkey-benchmark` against one gateway (8 threads; 8 servers at 6+1), the same with `--unordered`, and one
unreplicated Valkey 9.1 (one thread), by turns. The rates are thousands a second: medians of three 2 s runs over loopback, on a quiet 32-core
AMD EPYC virtual machine, with 500,000 keys (5,000 of 100 kB). The ratios are to Valkey in the same run, lowest to highest. They are of release 0.1.0.

| command | value | connections × pipeline | Valkey | gateway | ratio | `--unordered` | ratio |
|---|---|---|---|---|---|---|---|
| `GET` | 100 B | 50 × 64 | 1,124 | 1,898 | 1.42-1.87 | 2,788 | 2.13-2.74 |
| `GET` | 1,200 B | 50 × 64 | 750 | 1,575 | 1.97-2.65 | 2,171 | 2.84-3.41 |
| `GET` | 1,200 B | 50 × 16 | 579 | 646 | 1.08-1.19 | 1,100 | 1.87-1.95 |
| `GET` | 100 kB | 16 × 4 | 35 | 44 | 1.23-1.29 | 63 | 1.78-1.82 |
| `SET` | 100 B | 50 × 64 | 910 | 84 | 0.09-0.10 | 1,106 | 1.10-1.30 |
| `SET` | 1,200 B | 50 × 64 | 498 | 72 | 0.14-0.21 | 407 | 0.73-1.09 |
| `SET` | 1,200 B | 50 × 16 | 566 | 79 | 0.13-0.14 | 319 | 0.56-0.58 |
| `SET` | 100 kB | 16 × 4 | 31 | 5.3 | 0.17 | 7.1 | 0.22-0.24 |

The goal for `GET`, Valkey's rate, is met. The goal for `SET`, half of Valkey's, is met only with `--unordered`, and not at 100 kB. In
Redis's order a connection makes one write at a time, so use more connections for more writes. The gateway gets these rates from several
cores, and the servers and keepers use more.

## Alerts

`benchmarks/alerts.py` causes each fault beside a Prometheus that scrapes every 15 s, and then follows the runbook until the alerts clear and every key reads back. These are one run's seconds
until each alert fires, against a target of 60. They count from the fault, or for the two that fill something, from the first put that fails.

| fault | alert | s |
|---|---|---|
| Two servers die at 4+1. The loss is then accepted. | `TesseraDataUnreadable`; `TesseraAwaitingRestore` | 35; 4 |
| Every server freezes. | `TesseraDataUnreadable`, `TesseraNotServing` | 51 |
| etcd and a home die. | `TesseraEtcdUnreachable` | 36 |
| Every keeper dies. | `TesseraNoKeeper` | 38 |
| A log fills, because nobody folds it. | `TesseraLogBacklog`, `TesseraNoKeeper` | 30 |
| Memory fills. | `TesseraFull` | 9 |
| A client has a wrong secret. | `TesseraWrongSecret` | 15 |
| A server runs out of CPU. | `TesseraServerBusy` | 41 |
