# Where the time goes at the peak

**Problem.** [The peak](figures-after-batches.md#the-peak) was 3.3 to 3.9 million operations a second, where the target is 8.75, or 6.5 on this kind of host. Half of the cores were idle, and each run had one or two slow seconds that nobody had traced.

**A new cluster now holds 5.05 million for 30 s, or 5.44 if its clients have cores of their own. That was in two runs of three each, since the third met a busy host. Both targets are missed.**

All runs had ten servers at 8+1 and their clients on one virtual machine of 32 AMD EPYC cores (family 25, model 1), over loopback. The full size of four groups was not run. No answer was wrong, and no operation failed or ended as unknown.
`benchmarks/peak_account.py` makes such a run, and reads each thread's time on a core and in its queue from `/proc`. **Apart** means that the cluster had 14 cores and the clients the other 18:

    taskset -c 0-13 benchmarks/peak_account.py --clients 260 --wrap "taskset -c 14-31"

## The runs

These are all runs of `d4bb5351`, which has [the cheaper library and servers](cpu-time.md) too. Each had a new cluster without `--prefault`, 5 s of warm-up and 30 timed. The logs grew fourfold between the fourth and the fifth of those.
A first run of 3 s was thrown away: it had a p99 of 54 ms at 260 clients. The last four came after the host had become busy. Host wait is in CPU-seconds.

| cores | clients | million a second | median second's p50 of gets, ms | p99 of gets and writes | worst second of the growth | longest | refusals | host wait | held |
|---|---|---|---|---|---|---|---|---|---|
| Shared | 260 | 5.05 | 2.8 | 8.7, 12.7 | 13.9 | 57 | 0 | 5 | **Yes** |
| | 260 | 5.05 | 2.8 | 7.7, 11.5 | 11.4 | 46 | 0 | 3 | **Yes** |
| | 260 | 5.05 | 10 | 83, 115 | 130 | 399 | 842 | 41 | No |
| | 280 | 5.44 | 3.4 | 23, 35 | 58 | 193 | 0 | 4 | No |
| | 280 | 5.43 | 7 | 579, 621 | 50 | 2,356 | 289,414 | 48 | No |
| Apart | 280 | 5.44 | 2.8 | 7.3, 12.5 | 14.7 | 58 | 0 | 2 | **Yes** |
| | 280 | 5.44 | 2.9 | 7.6, 12.8 | 12.5 | 56 | 0 | 1 | **Yes** |
| | 280 | 5.44 | 3.2 | 18, 29 | 46 | 188 | 0 | 18 | No |
| | 300 | 5.83 | 3.0 | 13.9, 23 | 40 | 252 | 204 | 3 | No |
| | 300 | 5.83 | 6 | 73, 111 | 212 | 589 | 2,802 | 32 | No |

Between them, one short run each of `tessera compare` had the main job at 228,535 operations for each CPU-second, which is 1.88 times Valkey 9.1.0 with `WAIT`. The p99 of gets was 2.3 ms in both, and 1.9 in Valkey without `WAIT`.
The fleet's tick had 279,151 and 1.40 times, with 5.2 ms against 4.7. That is 3 to 4% less work than [before](figures-after-batches.md#the-fleets-tick-beside-valkey), on another host. Part of it may be the message that large batches now add.

## A tick's account

This is the second run above, in ms for each tick of 972 operations. The limit is the probe on the same machine at 280 clients, which exchanges a tick's messages and bytes with no store behind them. It held 8.75 million with a p99 of 5.3 ms.

| | on a core | waiting for one | the limit |
|---|---|---|---|
| Clients, with the generator and its checks | 1.93 | 2.08, in 8 wake-ups | 0.57 |
| The home | 0.88 | 0.13 | 0.78 for all servers |
| The standby | 0.19 | 0.04 | |
| The eight other servers | 0.44 | 0.09 | |
| Keepers and etcd | 0.41 | 0.12 | 0 |
| **All** | **3.85**, or 20 cores | 2.46, while 11 to 12 cores are idle | **1.35** |
| A typical get; the slowest 1% of gets; of writes | 2.8; 7.7; 11.5 | | 2.9 for the slowest 1% of ticks |

Sending counts as time on a core, and nothing touches a disk. So a tick costs 2.85 times the limit, and its client waits for a core for as long as it runs.

**What stands in the way.**

1. **The growth's second is still the worst of a run,** and it alone failed the quiet run of 300 clients apart, whose other seconds had 7.4 to 10.5 ms. Each client still drops its chunks with its route, and these servers were not prefaulted. Which of the two costs more was not measured. Keeping the chunks is the next thing to try.
2. **CPU time.** With no core idle, 3.85 ms allows 8.1 million. But queues grow from about 24 busy cores on, which is 6.1 million. For 8.75 a tick may cost 2.7 ms, and half of today's is the client's.
3. **No reserve.** Near the peak, a host that takes one or two cores for a second starts a backlog, in which a client's tick costs up to a third more.

An idle cluster still wakes about 1,600 times a second: 590 in etcd, 540 in keepers and 490 in servers. Nothing was done about that.

## Why the slow seconds were slow

| suspect | what was measured | verdict |
|---|---|---|
| The growth of logs | All four runs that met a growth behind a fence, and were not overloaded already, had a p99 of 42 to 138 ms in that second. | **The cause.** [They now grow with no pause,](log-sizes.md#growing-with-no-pause) which leaves 11 to 15 ms at the peak. |
| The host | In each second in which it took over 3 cores, the p99 was 15 to 78 ms. Under 0.3 it was 8 to 13. | The other cause. Nothing here can mend it. |
| First writes to memory | Servers took 2 GB in one second for 1 ms of p99. But a machine's first run began with seconds of 0.4 to 2 s in two series of three. | Only where the host has never backed the pages, it seems. The runs above follow one that was thrown away. |
| Cleaning, and the index | Keepers took the same time in slow seconds as in others, and no index grew. | No. |
| Keepers' transfers in a server's turn | Halving the turn, with no share for long transfers, made it worse. | No. |
| Hot latches | In a calm second 100 puts give up waiting, and in overload 27,000 to 42,000. | They start no slow second, but they prolong it. |

## What each change gains by itself

These are single runs of 6 s on prefaulted servers with logs of 512 MiB, unless the row is about growth. Cells give the p99 of gets in ms.

| change | load | without | with | verdict |
|---|---|---|---|---|
| Logs grow within their epoch | 220 clients, apart; the worst second | 42.5 | 8.7 | **Kept.** |
| The home's records are read in the second round | 260, apart, twice | 8.1, 7.9 | 6.7, 6.6 | **Kept** for batches that have 64 KiB for the home. The median fell from 3.4 to 2.8 ms, for 0.6 more messages and no more CPU time. |
| | 260, sharing all cores | 9.4 | 9.6 | Its first three seconds had 7.5 to 7.9, and the others were not explained. |
| | The main job | 2.16 | 1.88 | Not there, since it cost 7% of the operations for each CPU-second. |
| A waiting put looks 40 times, and not 6 | 310, overloaded | 84 | 49 | **Kept** as 32 times its first round, so that a dead holder costs a calm client no more. 10,000 puts a second left their batches, and not 55,000. The kept rule was not timed alone. |
| A server's thread takes one event at a time | 260, apart | 8.1, 7.9 | 8.9 | No. |
| Two threads watch the queue for 20 ms after a crowd | 260, apart | 8.1, 7.9 | 8.3 | No. The home switched half as often. |
| Two watch, and help comes after 200 µs | 260, apart, for 5 ms | 8.1, 7.9 | 10.1 | No. |
| | The main job, for 20 ms | 2.16 | 1.85 | **Worth more runs.** It cost 1%, and Valkey's p99 is 1.5 to 2.3. |
| All threads watch, with one event each | 250, apart | 10.5 | 8.7 | No. It took 2 more cores, and on shared cores that meant overload. |
| Turns of 128 KiB, and no shares | 260, apart | 8.1, 7.9 | 9.4 | No. |
| Servers without short slices; as `SCHED_BATCH` | 250, on a disturbed host | 26 | 19; 62 | No. |
| Each client on one core; on four | 250, on a disturbed host | 26 | 16; 14 | No. Apart, one core each gave 12.1 against 10.5. |
| Each client in a session of its own | 250, on a disturbed host | 26 | 18 | No. Servers then wait in the clients' place. |
| The cluster in the clients' session | 260; 310 | 9.4; 84 | 9.2; 11.5 | Not kept. See below. |

**Sessions.** `tessera up` gives each node a session, and this kernel gives each session an equal share of the cores. So 300 clients together weigh as much as one server, and near saturation they are preempted more often: 84,000 turns a second against 65,000.
That share also keeps a local cluster's probes and keepers on time beside a flood of clients, and no fleet has its game servers on the memory servers' cores. So it stays.

**Wrong guesses.** That the slow second came from page faults, since it coincided with 1.3 GB of them: prefaulted servers had it too. And that idle cores meant that threads waited for each other. They wait for a core. This kernel is booted with an option that packs tasks on few cores, which was left as it is.
