# The figures of 0.5.0

The baseline `43154e00`, release 0.4.0 (`209b6c9d`) and 0.5.0 (`c0bae149`) were timed in turn, three times each, beside Valkey 9.1.0.
**The main job does 1.74 times Valkey's work for each CPU-second, where 0.4.0 does 1.48 and the baseline 1.04. The peak is about 4.7 million operations a second, against 2.5 and 1.2, and no build held its step in all three runs.** Most targets are missed. No answer was wrong in any run on this page.

## Method

Each of three series had a virtual machine to itself, with 32 AMD EPYC cores (family 25, where that was read) on a shared host. Traffic went over loopback. The full size of four groups was not run here; [where the time goes](where-the-time-goes.md) has that.
Each build came from its own `./run build`, and ran under its own load generator, since the generator calls its own library. Those generators draw and check the same operations. **The baseline's does not count refusals,** and repeats them unseen.
The older builds have no `fleet-tick` case and no peak of such ticks, so all three builds got these commands, which mean the same in each:

    tessera compare --only tessera --cases main --warmup 20 --seconds 30
    tessera compare --only tessera --cases main --servers 10 --code 8+1 --rate 1244160 --warmup 6 --seconds 12
    tessera up --dir D --servers 10 --code 8+1 --memory 4GiB
    tessera bench --config D/cluster.toml --clients N --rate $((19440 * N)) --warmup 5 --seconds 30 --json

The last two are a step of the peak, which `benchmarks/peak_account.py` watched. Valkey, from conda-forge, was driven by 0.5.0. It cleans nothing, so its runs were shorter:

    tessera compare --only valkey --cases main --warmup 3 --seconds 15
    tessera compare --only valkey --cases fleet-tick --warmup 3 --seconds 12
    tessera compare --only valkey --cases fleet-tick --clients N --warmup 3 --seconds 20

A round ran the two older builds, and then 0.5.0 and Valkey. **It had one step of the peak for each, and no search.** The first was chosen from [the earlier series](#the-two-earlier-series), and a step that was not held made the next round's a twelfth smaller. So each peak is a lower bound.
Before the last series, 60 GiB were written once, so that the host had backed them. No run was thrown away.

The **probe** is a small program outside this repository, which exchanges a tick's messages and bytes with no store behind them. It ran for 5 s, with 450 clients and ten servers of eight threads.
A pair of p99s is for gets and then for writes, in ms. **Costs** are the µs of CPU time for an operation in clients, servers and keepers. **Stolen** is the CPU-seconds that the host took in that run, from `/proc/stat`.

## The last series

Cells give the three runs in order. The series ran out of time, so **the third round lacks Valkey's tick and peak, and both kills.** The host was busy during the second round's peaks.

| load | build | thousands for each CPU-second | p99 of gets | p99 of writes | costs in the median run |
|---|---|---|---|---|---|
| The main job | `43154e00` | 133, 138, 125 | 2.85, 2.75, 3.11 | 4.03, 3.90, 4.39 | 4.36, 2.60, 0.51 |
| | `209b6c9d` | 207, 190, 185 | 2.65, 2.79, 2.85 | 2.92, 3.08, 3.15 | 2.71, 1.98, 0.47 |
| | `c0bae149` | 228, 195, 223 | 2.29, 2.82, 2.36 | 2.59, 3.18, 2.65 | 2.14, 1.83, 0.41 |
| | Valkey with `WAIT` | 128, 123, 128 | 1.95, 1.85, 1.67 | 3.77, 3.60, 3.60 | 2.04, 5.75 |
| | Valkey without | 160, 149, 171 | 1.88, 1.77, 1.51 | 1.88, 1.79, 1.52 | 1.45, 4.79 |
| The fleet's tick | `43154e00` | 183, 154, 169 | 7.2, 10.6, 7.9 | 10.5, 15.3, 11.3 | 3.78, 1.64, 0.49 |
| | `209b6c9d` | 262, 241, 215 | 6.8, 6.2, 7.4 | 8.4, 8.7, 10.2 | 2.07, 1.59, 0.46 |
| | `c0bae149` | 307, 306, 299 | 4.5, 4.8, 4.8 | 6.6, 6.8, 6.8 | 1.50, 1.35, 0.39 |
| | Valkey with `WAIT` | 182, 184 | 3.5, 4.2 | 4.7, 7.0 | 1.14, 4.36 |

On the main job 0.5.0 is 17% above 0.4.0 in the medians and ahead in every round, but the ranges overlap. On the tick it is 27% above, and they do not.

| the peak | run | clients | millions done a second | p99 | costs | stolen | held | the probe in that round |
|---|---|---|---|---|---|---|---|---|
| `43154e00` | 1 | 60 | 1.17 | 8.9, 12.5 | 3.84, 1.64, 0.50 | 0 | Yes | |
| | 2 | 60 | 1.17 | 12.6, 19.1 | 4.05, 1.69, 0.50 | 1 | No | |
| | 3 | 55 | 1.07 | 8.7, 11.8 | 4.14, 1.78, 0.53 | 1 | Yes | |
| `209b6c9d` | 1 | 130 | 2.53 | 7.0, 9.2 | 2.22, 1.67, 0.53 | 0 | Yes | |
| | 2 | 130 | 2.53 | 54, 84 | 3.87, 2.30, 0.71 | 221 | No | |
| | 3 | 119 | 2.31 | 6.9, 9.0 | 2.18, 1.66, 0.54 | 0 | Yes | |
| `c0bae149` | 1 | 240 | 4.66 | 6.9, 10.4 | 1.88, 1.51, 0.42 | 1 | Yes | 8.75 million, with a p99 of 6.2 |
| | 2 | 240 | 4.02 | **12,348; 12,348** | 3.54, 1.86, 0.46 | 204 | No, with 1,399,643 refusals | 8.65, with 164 or more |
| | 3 | 220 | 4.28 | 6.6, 10.1 | 1.86, 1.50, 0.42 | 1 | Yes | 8.75, with 5.4 |
| Valkey | 1 | 96 | 1.86 | 66, 176 | 1.34, 3.89 | 0 | No | |
| | 2 | 88 | 1.71 | 247, 428 | 1.27, 4.10 | 0 | No | |

So Valkey's peak was not found. It held 1.24 million for 12 s in both runs of the tick.

`tessera measure failover -- --prefault` killed a home of 0.5.0. Under the main job the longest waits were 157 and 158 ms, and the worst later p99 was 1.01 and 1.08 times normal.
With 168 clients of the fleet's tick on ten servers, which is 70% of the peak, they were **410 and 389 ms,** and 1.35 and 1.36 times. The cluster was whole after 1.1 and 1.3 s, and seven writes of the second run ended as unknown.

## Where the time goes

This is the first run of the peak, in ms for each tick of 972 operations. The limit is the probe's CPU time just before it, at 450 clients. Sending counts as time on a core, and no request touches a disk.

| | on a core | waiting for one | the limit |
|---|---|---|---|
| Clients, with the generator and its checks | 1.83 | 1.94, in 8 wake-ups | 0.70 |
| The home | 0.84 | 0.10 | 0.94 for all servers |
| The standby | 0.19 | 0.04 | |
| The eight other servers | 0.44 | 0.10 | |
| Keepers and etcd | 0.41 | 0.12 | 0 |
| **All** | **3.71**, or 17.8 cores | 2.30, while 13.6 cores are idle | **1.64** |
| Gets: the typical one, the slowest 1%, the slowest 0.1% | 2.7, 6.9, 9.6 | | 6.2 for the slowest 1% of ticks |
| Writes, likewise; the slowest of all | 4.0, 10.4, 14.8; 33 | | |

So a tick costs 2.3 times the limit. The tail is no single bad second, since the median second's p99 was 6.8 ms and the worst 8.0. The slow requests most likely waited for a core, as clients do for as long as they run. Single requests were not traced, and computing was not told apart from sending.

## What stands in the way

| missed target | the obstacle, and its measurement |
|---|---|
| A peak of 8.75 million | CPU time. That rate would take 33 cores at 3.71 ms a tick, and the tail already passes its limit at 21, with 260 clients. Clients are furthest from the probe, at 2.6 times. |
| The peak in three runs of three | There is no reserve. When the host took 7 cores, a client's operation went from 1.9 to 3.5 µs, and repeated refusals kept the backlog. |
| Twice Valkey on the main job | An operation may cost 3.9 µs, and costs 4.5. Clients take 2.1, as Valkey's do, and keepers and etcd 0.5. [No large saving is known.](cpu-time.md#what-was-looked-at-and-left) |
| Twice Valkey on the tick | It may cost 2.7 µs, and costs 3.3. Clients take 1.5, against Valkey's 1.1. |
| Valkey's p99 of gets | A get takes [two rounds](tail-of-a-tick.md), so the median is already 0.9 ms against 0.7. |
| A p99 of 0.3 s at twice the peak | Writes take 0.40 to 0.45 s, with 26 to 30 cores busy. Admission aims at 0.09 s, and the rest is probably the clients' wait for a core, which was not read in these runs. |
| 250 ms for a kill at 70% of the peak | The wait is 240 ms longer than under the main job. [Earlier traces](short-failovers.md) put over half of such a wait in the clients' backlog. These runs were not traced. |
| 1.6 times with uniform keys, and with half writes | Keepers fold more. They take 0.8 and 1.3 µs an operation, against 0.4, and servers 2.3 and 3.4, against 1.8. |
| 10% for encryption | It adds 0.7 to 1.0 µs in clients and 0.9 to 1.2 in servers. [The cipher alone](cpu-time.md#what-was-looked-at-and-left) is over the target. It added [15 to 19%](cheap-encryption.md) on a processor with AVX-512, which this one lacks. |

## The two earlier series

### Other loads, encryption and overload

These are three runs of `e36ef23c`, with the case `mixed-sizes` added. The host grew busy during them. Each case was timed for 10 s, on one cluster that had first had 22 s of the main job.

| case | thousands for each CPU-second | p99 of gets | Valkey with `WAIT` | its p99 of gets | ratio |
|---|---|---|---|---|---|
| `main` | 223, 224, 194 | 4.9, 2.4, 2.8 | Not run | | |
| `uniform` | 182, 182, 152 | 2.5, 2.5, 3.1 | 123, 116, 125 | 2.1, 2.0, 2.0 | 1.48, 1.57, 1.22 |
| `half-writes` | 123, 140, 121 | 3.1, 2.9, 3.2 | 96, 89, 102 | 2.1, 2.1, 2.1 | 1.28, 1.57, 1.18 |
| `mixed-sizes` | 199, 192, 197 | 2.4, 2.7, 2.5 | 120, 117, 131 | 2.2, 1.9, 1.9 | 1.65, 1.64, 1.50 |

For encryption, `tessera bench` ran the main job for 10 s on a new cluster, without and then with `encryption = "always"` for its clients. Keepers' traffic stayed plain. Five of these six runs had 4 to 21 refusals, which count the load of the keys too.

| run | costs, plain | encrypted | added | p99 of gets, plain and encrypted |
|---|---|---|---|---|
| 1 | 2.57, 1.92, 0.43 | 3.23, 2.82, 0.42 | 32% | 2.7, 3.3 |
| 2 | 2.70, 2.05, 0.45 | 3.47, 3.08, 0.45 | 35% | 2.6, 3.7 |
| 3 | 2.20, 1.70, 0.40 | 3.24, 2.88, 0.43 | 52% | 2.2, 3.6 |

For overload, 520 clients offered 10.1 million a second for 12 s, with `--drop-refused`. No accepted request failed.

| run | millions done a second | writes, % | p99 | costs | busy cores | stolen |
|---|---|---|---|---|---|---|
| 1 | 5.17 | 14.8 | 294, 419 | 3.45, 1.88, 0.45 | 29.9 | 4 |
| 2 | 5.29 | 14.8 | 294, 403 | 3.32, 1.69, 0.42 | 28.7 | 12 |
| 3 | 4.70 | 14.7 | 323, 449 | 3.59, 1.68, 0.28 | 26.1 | 44 |

The 3.5 million of [the new admission](one-admission.md) was done on 24 cores, and is 0.15 million a core. These are 0.15 to 0.17, and at or above the peak of the same 32 cores. So the rule was left as it is.

A home was also killed under 182 clients, which make 3.54 million a second, on servers that were not prefaulted. The longest waits were 668, 747 and 828 ms, and the worst p99 of a later second was 2.5, 6.4 and 6.5 times normal. One write of the second run ended as unknown.

### The search for the peaks

These are single runs on new clusters. **The three of `e36ef23c` collapsed,** which looked like a regression. So the second series, on a quiet host, set `d4bb5351` beside a build of a few commits after `e36ef23c`, called "newer" here.
They cost the same, within 1% at 220 and 240 clients and 3% at 260. So the host is the likely cause: near the peak there is no reserve, and a backlog makes each operation half as dear again.

| build | clients | seconds | millions a second | p99 | costs | refusals | stolen | held |
|---|---|---|---|---|---|---|---|---|
| `43154e00` | 30 | 8 | 0.58 | 6.8, 8.9 | 3.24, 1.54, 0.44 | | 0 | Yes |
| | 40 | 8 | 0.78 | 8.0, 10.7 | 4.00, 1.76, 0.52 | | 0 | Yes |
| | 60 | 8 | 1.17 | 7.6, 10.6 | 3.50, 1.57, 0.48 | | 0 | Yes |
| | 75 | 8 | 0.73 | 2,751; 10,038 | 25.7, 2.82, 0.15 | | 0 | No. 384,308 failed, and 658 were unknown. |
| | 90 | 8 | 0.76 | 5,570; 13,422 | 29.4, 2.60, 0.08 | | 0 | No. 1,344,146 failed, and 1,429 were unknown. |
| `209b6c9d` | 110 | 10 | 2.14 | 8.3, 13.1 | 2.18, 1.65, 0.46 | 0 | 0 | Yes |
| | 130 | 10 | 2.53 | 7.5, 10.6 | 2.12, 1.60, 0.50 | 0 | 0 | Yes |
| | 150 | 8 | 2.91 | 27, 48 | 2.36, 2.13, 0.55 | 36 | 0 | No |
| | 170 | 8 | 3.30 | 11.8, 19.7 | 2.27, 1.66, 0.51 | 0 | 0 | No |
| `e36ef23c` | 260 | 20 | 5.05 | 621, 663 | 3.09, 1.90, 0.47 | 287,478 | 17 | No |
| | 280 | 20 | 4.59 | 8,523; 8,590 | 3.35, 1.81, 0.50 | 1,124,601 | 89 | No |
| | 300 | 20 | 4.92 | 6,577; 6,644 | 3.12, 1.75, 0.51 | 1,062,426 | 80 | No |
| `d4bb5351` | 220 | 12 | 4.27 | 6.6, 10.7 | 1.79, 1.44, 0.41 | 0 | 0 | Yes |
| | 240 | 12 | 4.66 | 7.1, 10.7 | 1.91, 1.52, 0.44 | 0 | 0 | Yes |
| | 260 | 12 | 5.05 | 8.7, 13.4 | 2.04, 1.62, 0.44 | 0 | 2 | Yes |
| Newer | 200 | 12 | 3.89 | 5.8, 8.9 | 1.65, 1.34, 0.39 | 0 | 0 | Yes |
| | 220 | 12 | 4.27 | 6.3, 9.7 | 1.77, 1.44, 0.41 | 0 | 0 | Yes |
| | 230 | 12 | 4.47 | 7.0, 10.4 | 1.86, 1.48, 0.42 | 0 | 0 | Yes |
| | 240 | 12 | 4.66 | 6.9, 10.4 | 1.90, 1.50, 0.43 | 0 | 0 | Yes |
| | 260 | 12 | 5.05 | 14.3, 20.7 | 2.13, 1.65, 0.45 | 0 | 1 | No |
| Valkey | 88 | 6 | 1.71 | 6.9, 13.1 | 1.11, 3.66 | 0 | 0 | Yes |
| | 120 | 8 | 1.53 | 6,778; 7,986 | 4.71, 5.00 | 960,412 | 2 | No |
| | 160 | 8 | 1.30 | 12,885; 13,556 | 6.61, 5.88 | 1,834,235 | 27 | No |

Beside the runs of `e36ef23c`, the probe held 8.75 million with a p99 of 5.7, 5.4 and 9.4 ms. It did not run in the second series.
Two runs of 5 s tried the commands on the baseline, before its cleaning had begun: the main job did 136,000 for each CPU-second, and the fleet's tick 180,000.
