# Figures after batches

[Batches](batches.md), [one rule of admission](one-admission.md) and the other work since `157f7294` were timed together against that commit, in turn and three times each. So no gain here belongs to a single change.
**The main job does 8% more for each CPU-second, which is 1.5 times Valkey. The peak rose from about 2.1 million operations a second to between 3.3 and 3.9.** The targets of twice Valkey and of 8.75 million are both missed.

Each of the two series had a virtual machine to itself, with 32 AMD EPYC cores (family 25, model 1) on a shared host. Traffic went over loopback, without encryption. The builds came from `./run build`, and their load generator is the same.
The new build is `2c839034` in the first series and `4f9484f2` in the second, and those two have the same programs. No answer was wrong, and no operation failed or ended as unknown.

A pair of p99s is for gets and then for writes. **Host wait** is the time for which the machine's cores waited for the host's, summed over the cores and over all parts of a run. It does not say which part was disturbed.

## The main job

Valkey is 9.1.0, from `micromamba create -y -p DIR -c conda-forge valkey-server`. A run was these commands, the last of them on the new build only:

    tessera compare --valkey DIR/bin/valkey-server --cases main --warmup 30 --seconds 15
    tessera measure failover -- --prefault
    tessera compare --valkey DIR/bin/valkey-server --cases fleet-tick --warmup 20 --seconds 10

These are all runs, in order. Costs are the µs of CPU time that clients, servers and keepers took for an operation. etcd took another 0.1.

| build | operations per CPU-second | costs | p99, ms | Valkey with `WAIT` | its p99 | ratio | Valkey without `WAIT` | its p99 | host wait, s |
|---|---|---|---|---|---|---|---|---|---|
| `157f7294` | 178,065 | 2.81, 2.17, 0.55 | 2.9, 3.2 | 129,218 | 1.8, 4.1 | 1.38 | 160,724 | 1.7, 1.7 | 2 |
| `2c839034` | 206,394 | 2.38, 1.93, 0.45 | 2.5, 2.8 | 134,346 | 1.5, 3.0 | 1.54 | 157,050 | 1.6, 1.6 | 5 |
| `157f7294` | 172,584 | 2.92, 2.24, 0.53 | 3.1, 3.4 | 134,181 | 1.9, 4.3 | 1.29 | 158,648 | 1.9, 1.9 | 2 |
| `2c839034` | 185,681 | 2.67, 2.12, 0.49 | 2.9, 3.2 | 123,939 | 2.3, 4.3 | 1.50 | 163,263 | 2.0, 2.0 | 2 |
| `157f7294` | 170,055 | 2.97, 2.27, 0.54 | 3.1, 3.4 | 126,497 | 1.9, 3.5 | 1.34 | 164,101 | 1.6, 1.6 | 3 |
| `2c839034` | 186,207 | 2.66, 2.11, 0.50 | 3.0, 3.4 | 120,783 | 2.3, 4.3 | 1.54 | 140,851 | 5.3, 5.3 | 550 |

The new median is 7.9% higher, and every new run is above the old range. The ratio rose by more, since Valkey's median was 4% lower beside the new build. The p99 of gets is still 1.3 to 1.6 times Valkey's, where the target is no more than Valkey's.
The old build used 1.66 to 1.69 times the live bytes, and the new one 1.68 to 1.70. Both had 2.21 to 2.23 times resident, and Valkey had 2.41.

## A killed home

The home held 0.6 GB.

| | `157f7294` | `2c839034` |
|---|---|---|
| Longest wait, ms | 154, 154, 155 | 159, 159, **325** |
| Worst p99 of a second, over normal | 0.84, 0.89, 0.88 | 0.90, 0.85, 2.05 |
| Seconds until whole | 0.69, 0.69, 0.69 | 0.70, 0.69, 1.35 |

**The last run misses the target of 250 ms.** It is the run with 550 s of host wait. Its p99 before the fault was already twice that of the other runs, which points to the host, but it was not repeated.
The other two are 4 to 5 ms longer than the old build's. The cause of that is not known.

## The fleet's tick beside Valkey

64 clients make 1.24 million operations a second, in ticks of 972. Tessera has ten servers at 8+1, and Valkey has eight primaries with a replica each. The old build lacks this case.

| operations per CPU-second | costs | p99, ms | Valkey with `WAIT` | its p99 | ratio | host wait, s |
|---|---|---|---|---|---|---|
| 290,992 | 1.68, 1.38, 0.36 | 5.9, 8.0 | 190,444 | 3.8, 6.0 | 1.53 | 5 |
| 288,401 | 1.68, 1.39, 0.37 | 5.9, 8.2 | 178,803 | 4.3, 6.4 | 1.61 | 2 |
| 119,644 | 4.87, 2.62, 0.83 | 53, 72 | 161,924 | 21, 48 | **0.74** | 550 |

The target of 2 is missed. Tessera's servers had 2.75 to 2.79 times the live bytes resident, and Valkey's had 2.6.

## The peak

The old build's `tessera measure peak` has smaller ticks, so both builds were driven by these commands, with a new cluster for every step:

    tessera up --dir D --servers 10 --code 8+1 --memory 4GiB
    tessera bench --config D/cluster.toml --clients N --rate $((19440 * N)) --warmup 5 --seconds 15 --json
    tessera down --dir D

A step is held if nothing fails or is refused, and the p99s are at most 10 and 20 ms. A run began with 200 clients, and then moved by 60 and by 30, up after a step that held and down after one that did not.
**The steps lasted 15 s, and not the 30 that the peak's definition asks for.** The CPU time of servers, keepers and etcd was read from `/proc/PID/stat` ten times a second, and cut to the timed part.

The old build's three runs had 25, 12 and 275 s of host wait, and the new build's had 7, 126 and 1. A **slow second** is one in which the p99 of gets was over 10 ms. Refusals include the load and the warm-up, and were tried again.

| build | clients | run | millions a second | p99, ms | longest, ms | slow seconds | refusals | costs | busy cores | held |
|---|---|---|---|---|---|---|---|---|---|---|
| `157f7294` | 110 | 1 | 2.14 | 6.9, 8.9 | 75 | 1 | 0 | 2.11, 1.62, 0.47 | 9.0 | **Yes** |
| | | 2 | 2.14 | 7.1, 9.3 | 62 | 1 | 0 | 2.18, 1.66, 0.48 | 9.2 | **Yes** |
| | | 3 | 2.14 | 24, 39 | 218 | 8 | 0 | 3.04, 2.13, 0.63 | 12.5 | No |
| | 140 | 1 | 2.72 | 15, 25 | 183 | 2 | 0 | 2.46, 1.82, 0.56 | 13.1 | No |
| | | 2 | 2.72 | 12.5, 20.4 | 117 | 2 | 0 | 2.51, 1.84, 0.56 | 13.4 | No |
| | | 3 | 2.72 | 273, 373 | 1,566 | 15 | 223 | 3.92, 2.35, 0.71 | 19.0 | No |
| | 200 | 1 | 3.85 | 111, 180 | 1,275 | 15 | 3,823 | 3.63, 2.23, 0.58 | 24.8 | No |
| | | 2 | 3.89 | 64, 98 | 537 | 5 | 0 | 2.91, 1.96, 0.57 | 21.2 | No |
| | | 3 | 3.64 | 4,362; 4,631 | 7,809 | 15 | 158,715 | 4.52, 1.58, 0.37 | 23.6 | No |
| `4f9484f2` | 140 | 3 | 2.72 | 6.7, 9.6 | 37 | 0 | 0 | 1.67, 1.27, 0.30 | 8.8 | **Yes** |
| | 170 | 3 | 3.30 | 7.6, 10.9 | 57 | 1 | 0 | 1.83, 1.38, 0.36 | 11.9 | **Yes** |
| | 200 | 1 | 3.89 | 8.5, 11.9 | 71 | 2 | 0 | 1.97, 1.49, 0.41 | 15.0 | **Yes** |
| | | 2 | 3.89 | 8.2, 11.8 | 83 | 1 | 0 | 1.92, 1.47, 0.41 | 14.8 | **Yes** |
| | | 3 | 3.89 | 10.1, 14.2 | 93 | 2 | 0 | 1.91, 1.43, 0.41 | 14.7 | No |
| | 230 | 1 | 4.47 | 13, 20 | 166 | 1 | 0 | 2.16, 1.63, 0.44 | 18.9 | No |
| | | 2 | 4.32 | 940, 982 | 2,420 | 8 | 82,624 | 2.51, 1.62, 0.46 | 19.9 | No |
| | 260 | 1 | 5.05 | 49, 73 | 428 | 9 | 17 | 2.32, 1.67, 0.44 | 22.4 | No |
| | | 2 | 5.05 | 41, 57 | 291 | 12 | 0 | 2.40, 1.69, 0.44 | 23.0 | No |

So the new build held 3.89, 3.89 and 3.30 million. The old one held 2.14 million twice, and no step in its disturbed run. The target is 8.75 million, or 6.5 on a host where the probe has little to spare. Both are missed.

### Twice the peak

Each run ended with twice the clients that it had held, or 220 if it had held none, with `--seconds 8 --drop-refused`.

| build | clients | millions offered | millions done | p99, ms | longest, ms | refusals | costs | busy cores |
|---|---|---|---|---|---|---|---|---|
| `157f7294` | 220 | 4.28 | 4.26 | 440, 495 | 1,593 | 87,050 | 3.41, 2.04, 0.58 | 25.6 |
| `4f9484f2` | 400 | 7.78 | 5.89 | 289, 424 | 1,180 | 21,463,186 | 3.08, 1.73, 0.37 | 30.6 |
| `157f7294` | 220 | 4.28 | 4.27 | 168, 237 | 928 | 0 | 3.00, 1.92, 0.56 | 23.3 |
| `4f9484f2` | 400 | 7.78 | 4.47 | 378, 495 | 1,486 | 37,943,025 | 3.43, 1.79, 0.44 | 25.5 |
| `157f7294` | 220 | 4.28 | 4.26 | 373, 449 | 1,186 | 17,558 | 3.29, 1.91, 0.53 | 24.2 |
| `4f9484f2` | 340 | 6.61 | 5.84 | 277, 357 | 894 | 7,574,419 | 3.03, 1.58, 0.39 | 29.3 |

The new build does more than its peak, and no accepted request fails. Writes miss the p99 of 0.3 s in all three runs, and gets miss it in one. The builds were offered different loads, so these rows do not compare them.

### The probe

The probe is a small program outside this repository. It exchanges the messages and bytes of a tick over TCP, with no store behind them and no check of answers. It ran for 4 s after each run, with 450 clients and ten servers of eight threads.
It held 8.75 million a second every time.

| after run | 1, old | 1, new | 2, old | 2, new | 3, old | 3, new |
|---|---|---|---|---|---|---|
| Thousands of operations per CPU-second | 557 | 567 | 571 | 538 | 607 | 614 |
| p99 of a tick, ms | 6.5 | 4.7 | 5.3 | 6.3 | 5.3 | 6.0 |

### What binds

- **At the peak the tail binds, while over half of the cores are idle.** With 200 clients, the median second's p99 of gets is already 7.3 to 8.2 ms, and one or two seconds are slow. What happens in those seconds was not traced.
- **CPU time binds next, at about 5.9 million.** An operation costs 3.8 to 3.9 µs at the peak, and about 5.1 in overload. To do 8.75 million on 32 cores it may cost 3.66, with no core idle.
- **Clients are furthest from the floor.** At the peak they take 1.9 to 2.0 µs, with the generator and its checks, where the probe's take 0.7 to 0.8. Servers take 1.4 to 1.5, against 0.9 to 1.1. Keepers take 0.4, and the probe has none.

A peak held for 30 s, a peak with grown logs, a home killed near the peak, other distributions of keys and sizes, and encryption were not timed.
