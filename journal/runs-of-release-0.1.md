# Long runs of release 0.1.0

These results are of that release and of the builds before it. They are kept to compare later runs with.

## The simulator

On `faa3bf6`, **one of seeds 1 to 1,008,000 fails**, and none loses data or gives a wrong answer. They make 1,184 million operations, through
71 million faults and 4.2 million failovers. In seed 589167 a put reaches its deadline with no fault: its client's link carries 40 KB a second, and
the index grows, which restarts the requests in flight, about as often as their batch completes a round.

A million seeds take about 20 core-hours. Any change to the code gives every seed another run, and nearly every million before this one
found bugs, most of them in one or two seeds. So rarer ones probably remain. [The journal](bugs-simulator.md) has them all.

## Chaos

Two runs of an hour on `a75f855`, with 7 cores each, broke no promise. The longest wait includes the time that a fault itself lasts.

| code | operations | faults | failovers of a shard | longest wait |
|---|---|---|---|---|
| 4+1 | 47.9 million | 3,352 | 3,420 | 7.9 s |
| 4+2 | 41.5 million | 4,498 | 4,628 | 6.2 s |

## A slow link

`SlowLink.*` kills a home or a standby while every link is delayed by 20 ms each way and carries 12 MB/s, with six clients writing the same keys and two writing
values of up to 2 MiB. In 24 runs on 4 busy cores the longest waits were 4.2 to 5.9 s for the first, and 2.8 to 6.7 s for the second. `benchmarks/slow-link.sh` aims
at 5 s, which 7 of them missed. [log-overload.md](log-overload.md) has the waits of large values and of overload.

## A stale checkpoint

`benchmarks/stale-checkpoint.sh` (it needs `jq`) stops folding and kills the home under load. These waits are single runs
at 4+1, on `5d18ad2` and 14 cores of a virtual machine (EPYC family 26).

| updates that the checkpoints miss | log | longest wait |
|---|---|---|
| 1,500,000 of 1,200 bytes, with the log's cap raised | 1.9 GB | 0.35 s |
| 69,000, which nearly fill the default logs of 6 GiB servers (`full-log`) | 87 MB | 0.14 s |

Nothing was lost. Of about 8,300 operations in each, 4 and 3 ended as unavailable; one in 50 has a deadline of 1 to 300 ms.

## Each interface

Microseconds for each operation, with the client's CPU time in brackets. One client used a `tessera up --prefault` cluster on loopback,
with the value cache off. A batch is 256 keys, or 8 at 1 MiB. Each is one run of 1 s on a quiet 32-core AMD EPYC virtual machine.

| value | interface | one put | one get | batched puts | batched gets |
|---|---|---|---|---|---|
| 16 B | C | 185 (87) | 101 (45) | 1.9 (1.4) | 1.0 (0.5) |
| 16 B | C++ poll | 232 (109) | 113 (49) | 2.3 (1.7) | 1.2 (0.6) |
| 16 B | C++ blocking | 235 (113) | 116 (52) | 2.4 (1.8) | 1.3 (0.8) |
| 16 B | Python | 244 (137) | 139 (82) | 4.8 (4.3) | 3.8 (3.2) |
| 1,200 B | C | 230 (106) | 103 (46) | 4.1 (2.9) | 1.4 (0.8) |
| 1,200 B | C++ poll | 243 (107) | 110 (48) | 4.8 (3.5) | 1.7 (1.0) |
| 1,200 B | C++ blocking | 255 (114) | 117 (53) | 5.2 (4.0) | 1.8 (1.2) |
| 1,200 B | Python | 254 (145) | 130 (78) | 6.7 (5.6) | 5.0 (4.3) |
| 1 MiB | C | 1,858 (1,144) | 424 (358) | 1,715 (1,194) | 233 (226) |
| 1 MiB | C++ poll | 2,606 (1,273) | 408 (351) | 1,444 (1,191) | 246 (229) |
| 1 MiB | C++ blocking | 2,138 (1,173) | 398 (343) | 1,429 (1,135) | 1,043 (1,001) |
| 1 MiB | Python | 2,320 (1,265) | 515 (386) | 1,599 (1,118) | 1,164 (1,084) |

Blocking calls and Python copy each value out, which shows in batches of large gets. A `tessera get` or `put` takes 13 to 17 ms, or up to 21 ms
at 1 MiB, most of it in starting the program.

## Benchmarks

These come from a virtual machine with 32 AMD EPYC cores, 125 GB and Linux 6.18, over loopback TCP, against Valkey 9.1.0
with `WAIT`. No run gave a wrong answer. Each row is one run unless it says otherwise, so a ratio near 1 decides nothing.

### The main job

**123,000 operations for each CPU-second: 1.21 times Valkey, and 1.33 times the [baseline](baseline.md).** Those are
medians. The target of 2 times Valkey is missed, and so are those for p99, of 1 ms for gets and 2 ms for writes.

These are all the runs, in order, of `tessera compare --cases main --warmup 20 --seconds 30`. A p99 is of gets, then writes.

| commit | ops/CPU-s | Valkey | ratio | Valkey without `WAIT` | p99, ms | Valkey's |
|---|---|---|---|---|---|---|
| baseline | 129,939 | 132,767 | 0.98 | 132,302 | 2.9, 4.0 | 2.0, 4.0 |
| `faa3bf6` | 133,550 | 110,068 | 1.21 | 139,230 | 3.0, 4.7 | 2.6, 4.4 |
| baseline | 92,439 | 130,888 | 0.71 | 166,115 | 4.1, 5.6 | 2.6, 5.2 |
| `faa3bf6` | 122,654 | 100,122 | 1.23 | 124,285 | 3.5, 5.4 | 3.0, 4.9 |
| baseline | 84,768 | 101,002 | 0.84 | 115,334 | 4.9, 6.5 | 3.7, 5.8 |
| `faa3bf6` | 114,220 | 108,087 | 1.06 | 137,859 | 3.5, 5.4 | 2.2, 5.2 |

In the median run an operation costs 4.6 µs in clients, 2.9 in servers and 0.6 in keepers and etcd. Valkey's costs 2.7 in
clients and 7.3 in servers.

The machine's host is shared, and its load moves every figure: the baseline's by half. On a quieter host `a75f855` did 156,000 to 171,000,
or 1.29 to 1.41 times Valkey. Side by side, `faa3bf6` is within about 1% of `b746fd0`, which has the same path for this job.

On 20 cores of a newer machine (EPYC family 26, Linux 7.3), three runs of `4a25b04` gave 288,630, 258,613 and 282,262 against Valkey's 212,914,
196,325 and 211,689: 1.36, 1.32 and 1.33 times. There the p99 targets are met, at 0.7 to 0.8 ms for gets and 1.0 to 1.1 ms for writes.

### Other loads

Three runs of `faa3bf6`, with 4 s timed. The ratios are of all three, and the other figures of the second. The host stalled Tessera in the first
two rows of the first run, and Valkey throughout the third, so those ratios mean little.

| case | ops/CPU-s | Valkey | ratios | p99, ms | Valkey's | target | |
|---|---|---|---|---|---|---|---|
| Main job with the value cache, which is off by default | 162,000 | 131,000 | 0.77, 1.23, 1.64 | 2.5, 3.7 | 1.9, 3.5 | 2 times; p99 of 1 and 2 ms | missed |
| Poisson arrivals | 19,400 | 19,000 | 1.26, 1.02, 0.79 | 13.5, 21.2 | 11.0, 34.1 | level; p99 no worse | level; the p99 of gets missed |
| 64 in flight | 120,000 | 84,000 | 1.40, 1.42, 2.19 | 1.6, 2.9 | 0.6, 2.0 | 2 times; p99 no worse | missed |
| 512 in flight | 295,000 | 191,000 | 1.58, 1.54, 1.98 | 3.4, 6.0 | 4.1, 23.3 | the same | missed; p99 met |
| Uniform keys | 149,000 | 114,000 | 1.33, 1.31, 1.77 | 3.2, 4.9 | 2.4, 4.0 | level; p99 no worse | met; p99 missed |
| 50% writes | 101,000 | 94,000 | 1.04, 1.08, 1.43 | 3.7, 5.8 | 2.2, 3.7 | the same | met; p99 missed |

Poisson arrivals take 16 cores in either store, and queue at the servers, which makes batches of them. At a quarter of the rate
`b819116` did 0.9 times Valkey's work.

| one get at a time | median, in the three runs | target | |
|---|---|---|---|
| Address known | 92, 94 and 102 µs in 1.00 round trips: 0.98 to 1.03 times a TCP echo | one round trip; 1.25 times the echo | met |
| The same, with a client and servers that spin (`-- --spin-us 1000`) | 17, 23 and 33 µs; an echo takes 16, 13 and 19, or 20, 14 and 27 to two servers | about 8 µs | missed |
| Key never seen, among a million | 94, 102 and 104 µs in 1.02 round trips | near one round trip | met |

That last figure rests on the client's [copy of the index](lone-gets.md#a-key-that-the-client-has-never-seen). By `cold_gets`, a client's first 1,000 gets take 1.57 round trips, and later
ones 1.05 beside the main job's writers. With ten million keys the default keeps no copy, and they take 2.00; with 100 MB for it, 1.00.

### Losing a server

Under the main job, with `--prefault`, as the systemd unit has it. Without that flag a rebuild waits for the first touch of each page,
and has run at 0.86 GB/s with a p99 of 4.4 times normal. No operation failed or ended as unknown. Rows marked ‡ are of the newer machine.

| case | commit | figure | target | |
|---|---|---|---|---|
| Longest wait when a home is killed | `faa3bf6` | 192, 195, 203 ms | 250 ms | met |
| When a standby or a holder of blocks is killed | `b819116` | 112 and 17 ms | 250 ms | met |
| When a home goes silent | `faa3bf6` | 642, 615, 694 ms | 1 s | met |
| When a standby goes silent | `faa3bf6` | 787, 774, 638 ms | 1 s | met |
| When a holder of blocks goes silent | `b819116` | 527 ms | 1 s | met |
| When a home dies with its keeper | `faa3bf6` | 1.35, 1.33, 1.32 s | 5 s | met |
| The worst p99 of a second, after a kill or a silence above | `faa3bf6` | 0.8 to 2.6 times normal; 6 to 12 after a silent home on 7 busy cores ‡ | 3 times | met on 32 cores |
| Rebuild of 5.25 GB at full speed ‡ | `56875d3` | 2.42 GB/s; 1.74 on `4a25b04`, beside other work | 1 GB/s | met |
| The worst p99 of a second meanwhile ‡ | the same | 2.11 times normal; 3.23 beside other work | 3 times | met on a quiet machine |
| With the rebuild paced to last 70 s ‡ | `4a25b04` | 1.36 times normal | 3 times | met |
| False failovers in an hour of the main job ‡ | `a75f855` | None in 1,116 million operations, on 5 cores of a busy machine | none | met |

The target for p99 counts from 1 s after a death. It is missed whenever the wait itself lasts longer than that, as it does when the
keeper dies too.

`benchmarks/soak.sh` ‡, on `a75f855`, made 573 million operations through 10 kills in 30 minutes. None was wrong, lost or failed, and one
ended as unknown. This is the largest process of each kind, in MB. Clients and keepers reuse their buffers, and so grow in steps to the most that they have needed.

| minute | 3 | 9 | 15 | 21 | 27 | 30 |
|---|---|---|---|---|---|---|
| client | 10 | 12 | 14 | 14 | 16 | 16 |
| keeper | 137 | 196 | 220 | 220 | 221 | 222 |
| server | 1,050 | 1,050 | 1,050 | 1,050 | 1,050 | 1,050 |
| etcd | 12 | 13 | 13 | 13 | 14 | 14 |
| `used_bytes` | 1,831 | 1,836 | 1,826 | 1,834 | 1,843 | 1,838 |

### Overload

64 clients each try to keep 4,096 puts in flight, on 8 servers of 1 GiB, in two runs on 5 cores of a busy machine:

    tessera bench --zipf 0 --reads 0 --shape closed --in-flight 4096 --warmup 5 --seconds 12 --series

| | figure |
|---|---|
| Puts a second | 312,000 and 326,000; none failed or ended as unknown |
| Their p99, and longest wait | 0.9 to 1.0 s, and 2.0 to 2.1 s |
| A client beside them that puts 4 MB values, one at a time | longest wait 260 and 321 ms |
| One that makes 1,000 operations a second, on 32 cores, shortly before `1994b51` | p99 of 10 ms for gets, and 19 ms for writes |

The waits count from the moment that `submit` accepts a put. One that is refused as busy is tried again, and is not counted.
On `8f7d292`, 64 clients also loaded 23 million keys without a pause or a failure.

### Memory, churn and contention

The first two rows are of `5d18ad2`, the three on contention of `b819116`, and the rest of `71fd0eb` or shortly after. Rows marked ‡ had part of the
newer machine, which does not change a count of bytes. Memory is at 8+1, over the live bytes.

| case | figure | target | |
|---|---|---|---|
| 4.3 GB live, under the main job ‡ | 1.48 used, 1.57 resident; Valkey has 2.41 resident | 1.5 used | met |
| The same at rest ‡ | 1.20 used, 1.57 resident | 1.2 plus 128 bytes a key, which is 1.30 | met |
| At rest: 8 B, 64 B, 1,200 B and 16 KiB values ‡ | 0.73, 0.79, 0.94 and 0.98 of the target; on `a90bc2f`, 8 B stayed under 0.97 as the index grew | the same rule | met |
| At rest: 2 GiB of 128 KiB or 1 MiB values ‡ | 1.18 used; 1.43 and 1.52 resident | 1.20 | met |
| Churn at 50% full | none failed; p99 of 5.2 and 8.1 ms; write amplification 2.7 | | |
| At 70% (three turnovers) ‡ | none failed; write amplification 2.8 | | |
| At 85% | none failed; no growth; p99 of 6.0 and 9.2 ms; longest wait 41 ms; write amplification 3.4 | none refused; no growth; twice the p99 at 50% | met |
| 256 clients increment one key | exact; longest wait 505 ms | exact; 1 s | met |
| The p99 of other keys meanwhile | 2.7 ms (each tick) and 2.9 ms (flat out), against 2.3 ms alone | unchanged | a fifth higher |
| A slow poller against a fast writer | longest write 450 ms | 1 s | met |
| An idle cluster, on `faa3bf6` | 0.76 to 0.84% of a core for each server | 2% | met |

Churn writes 180 MB a second into servers of 512 MiB. There, garbage also gets the room that is kept for a full log, which is 8% of
the usable memory. On large servers that share is tiny, and cleaning at 85% full copies more.

### Each call

From one client, on `b819116`. A cell is the median µs of a call alone, then the CPU µs of each call in a batch. Most
keys are new to the client, which had no copy of the index, so a get takes 2 round trips and a write 4, or fewer with large values.

| call | 8 B | 1,200 B | 16 KiB | 1 MiB |
|---|---|---|---|---|
| get | 217, 3.8 | 178, 7.2 | 231, 18 | 1,180, 1,827 |
| insert | 328, 8.5 | 377, 14 | 369, 88 | 2,818, 5,577 |
| put | 360, 9.0 | 356, 18 | 299, 138 | 1,442, 6,432 |
| put if version | 385, 9.8 | 438, 19 | 373, 139 | 1,786, 5,820 |
| update | 365, 9.5 | 393, 19 | 565, 165 | 3,572, 7,872 |
| increment | 373, 13 | | | |
| expire | 410, 10 | 381, 20 | 549, 172 | 3,244, 7,557 |
| delete | 356, 9.2 | 356, 14 | 532, 30 | 1,311, 1,848 |
| scan (CPU for each key) | 5.2 | 7.8 | 47 | 1,870 |

Expire reads the whole value and writes it again. Scan and delete read it if the key has an expiry, as these have.
