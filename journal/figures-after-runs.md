# Figures after the gateway's runs

[The cheaper library and servers](cpu-time.md), [the gateway's runs](gateway-runs.md) and the other work between `a90c4f9e` (old) and `eace4018` (new) were timed together, in turn and three times each. So no gain here belongs to a single change.
**The main job does 1.55 to 1.62 times Valkey's work for each CPU-second, which misses the target of 2. Pipelined `SET`s are 5 times as fast as before on fifty connections, and 18 times on one.**

## Method

The series had a virtual machine to itself, with 32 AMD EPYC cores (family 25, model 1) on a shared host. Traffic went over loopback, without encryption. The builds came from `./run build`, and Valkey 9.1.0 from conda-forge. A run was these commands:

    tessera compare --valkey DIR/bin/valkey-server --cases main --warmup 30 --seconds 8
    tessera measure failover -- --prefault
    tessera compare --valkey DIR/bin/valkey-server --cases fleet-tick --warmup 10 --seconds 5
    ROUNDS=1 SECONDS_EACH=1 benchmarks/gateway.sh

The script was the new build's for both, with `LOADS='100:1000000:1:1:get,set 100:1000000:1:1024:set 100:1000000:50:64:get,set 100:1:50:1:incr'`.
To save time, the old build's `compare` had `--only tessera`, and the timed parts were about half as long as [last time](figures-after-batches.md). No run was thrown away.
`compare` and `measure` reported no wrong answer and no failed operation. The gateway's load does not check values.

**Host wait** is the time for which the machine's cores waited for the host's, summed over all parts of a run. It was 1, 2 and 14 s in the old build's runs, and 2, **75** and **135** s in the new build's, which were also 80 s longer.
**Two figures of the new build's third run are missing.** A limit of 60 s on the command ended the fleet's tick before Valkey's row, and a limit on the whole run ended the script before `INCR`.

A pair of p99s is for gets and then for writes. Costs are the µs of CPU time that clients, servers and keepers took for an operation.

## The main job

| run | build | operations per CPU-second | costs | p99, ms | Valkey with `WAIT` | its p99 | ratio | Valkey without `WAIT` | its p99 |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Old | 197,789 | 2.55, 1.97, 0.44 | 2.7, 3.0 | | | | | |
| | New | 219,175 | 2.23, 1.82, 0.42 | 2.5, 2.9 | 136,293 | 2.0, 4.5 | 1.61 | 163,347 | 2.0, 2.1 |
| 2 | Old | 218,056 | 2.27, 1.80, 0.43 | 2.2, 2.5 | | | | | |
| | New | 217,682 | 2.22, 1.86, 0.43 | 2.4, 2.7 | 140,876 | 1.7, 3.1 | 1.55 | 169,731 | 1.7, 1.7 |
| 3 | Old | 200,965 | 2.46, 1.95, 0.46 | 2.7, 3.0 | | | | | |
| | New | 201,310 | 2.44, 1.97, 0.46 | 2.7, 3.1 | 124,536 | 2.0, 4.7 | 1.62 | 154,983 | 1.8, 1.8 |

The new median is 8% higher, but it lies within the old range, and two of the three pairs are level. **So these runs show no gain.** The ratio of 1.88 that [one earlier run](time-at-the-peak.md#the-runs) had did not come again.
Both builds had 2.21 to 2.22 times the live bytes resident, and Valkey had 2.41.

## A killed home

The home held 0.6 GB.

| | old | new |
|---|---|---|
| Longest wait, ms | 161, 159, 154 | 167, 156, 192 |
| Worst p99 of a second, over normal | 1.03, 1.00, 1.19 | 1.00, 1.12, 1.37 |
| Seconds until whole | 0.70, 0.67, 0.68 | 0.67, 0.67, 0.71 |

Every run meets the target of 250 ms. The new build's wait is no shorter, and the longest came in the run with the most host wait.

## The fleet's tick

| run | build | operations per CPU-second | costs | p99, ms | Valkey with `WAIT` | its p99 | ratio |
|---|---|---|---|---|---|---|---|
| 1 | Old | 290,937 | 1.66, 1.36, 0.39 | 5.8, 8.1 | | | |
| | New | 311,312 | 1.50, 1.33, 0.36 | 4.8, 6.9 | 175,065 | 6.0, 11.7 | 1.78 |
| 2 | Old | 276,350 | 1.78, 1.43, 0.39 | 6.2, 8.8 | | | |
| | New | 271,523 | 1.72, 1.53, 0.42 | 5.2, 7.6 | 137,548 | 73, 222 | 1.97 |
| 3 | Old | 287,598 | 1.68, 1.40, 0.38 | 6.0, 8.2 | | | |
| | New | **194,542** | 2.56, 1.98, 0.57 | **32, 48** | Not finished | | |

The new median is 6% lower than the old one, and the only quiet pair has the new build 7% higher. The host is the likely cause of the two worse runs, but they were not repeated. The ratio of 1.97 flatters Tessera, since Valkey's p99 shows that its part was disturbed.

## The gateway

The gateway had 8 threads and eight servers at 6+1. Valkey was one unreplicated server. Values had 100 bytes, on a million keys, and `INCR` had one key. Cells give thousands of commands a second in the three runs.

| command | connections × pipeline | build | gateway | `--unordered` | Valkey |
|---|---|---|---|---|---|
| `GET` | 1 × 1 | Old | 5.24, 4.61, 5.15 | 5.10, 4.57, 4.82 | 9.25, 7.71, 8.15 |
| | | New | 5.60, 3.59, 4.77 | 5.19, 3.57, 4.68 | 9.29, 5.73, 8.13 |
| `SET` | 1 × 1 | Old | 3.08, 2.53, 2.54 | 2.83, 2.38, 2.33 | 8.50, 7.48, 7.88 |
| | | New | 2.91, 1.94, 2.43 | 2.72, 1.93, 2.33 | 8.13, 6.01, 7.58 |
| `SET` | 1 × 1,024 | Old | 3.08, 2.92, 2.93 | 199, 175, 188 | 746, 576, 699 |
| | | New | 58.6, 41.7, 52.8 | 194, 140, 181 | 665, 445, 499 |
| `GET` | 50 × 64 | Old | 1,597; 1,519; 1,585 | 2,323; 2,176; 2,308 | 1,139; 1,178; 1,065 |
| | | New | 1,471; 816; 1,364 | 2,264; 1,199; 2,250 | 1,207; 622; 1,104 |
| `SET` | 50 × 64 | Old | 68.5, 64.8, 69.1 | 671, 623, 638 | 941, 930, 765 |
| | | New | 348, 231, 334 | 629, 385, 572 | 911, 469, 866 |
| `INCR` | 50 × 1 | Old | 14.1, 12.6, 13.1 | 13.2, 12.2, 12.2 | 84.8, 70.6, 74.3 |
| | | New | 55.1, 39.6, not finished | 14.7, 9.7 | 80.5, 70.8 |

`SET`s on fifty connections meet their target of a third of Valkey's rate in every run. One connection misses its 75,000, and one key misses Valkey's rate, although `INCR` is three to four times as fast as before.
**Pipelined `GET`s are slower in every pair,** by 8% in the quiet one and by 14% in the medians. They still pass Valkey's rate. With `--unordered` the medians differ by 3%, which points to the ordered path, and [the cause was traced later](gateway-gets-traced.md).

The peak, larger values through the gateway, and encryption were not timed.

## The gateway on four busy cores

These earlier figures are of `d4bb5351`, as medians of three runs of 1 s, in thousands of commands a second. The load, a gateway with 2 threads and six servers shared four cores of a busy Xeon. All three targets were missed there.

| command | value | keys | connections × pipeline | gateway | `--unordered` | Valkey |
|---|---|---|---|---|---|---|
| `SET` | 100 B | 1,000,000 | 1 × 1 | 6.0 | 6.1 | 47 |
| `SET` | 100 B | 1,000,000 | 1 × 64 | 53 | 119 | 509 |
| `SET` | 100 B | 1,000,000 | 1 × 1,024 | 58 | 172 | 456 |
| `SET` | 100 B | 1,000,000 | 50 × 64 | 86 | 214 | 415 |
| `SET` | 100 B | 1,000 | 50 × 64 | 101 | 217 | 509 |
| `SET` | 1,200 B | 200,000 | 1 × 1,024 | 37 | 82 | 254 |
| `SET` | 1,200 B | 200,000 | 50 × 16 | 53 | 119 | 234 |
| `SET` | 100 kB | 2,000 | 16 × 4 | 3.3 | 4.9 | 18 |
| `INCR` | | 1 | 50 × 1 | 52 | 37 | 75 |
