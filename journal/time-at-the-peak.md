# Where the time goes at the peak

**Problem.** [The peak](figures-after-batches.md#the-peak) was 3.3 to 3.9 million operations a second, where the target is 8.75, or 6.5 on this kind of host. Half of the cores were idle, and each run had one or two slow seconds that nobody had traced.

All runs had ten servers at 8+1 and their clients on one virtual machine of 32 AMD EPYC cores (family 25, model 1), over loopback. The full size of four groups was not run. No answer was wrong, and no operation failed or ended as unknown.
`benchmarks/peak_account.py` makes such a run, and reads each thread's time on a core and in its queue from `/proc`. **Apart** means that the cluster had 14 cores and the clients the other 18:

    taskset -c 0-13 benchmarks/peak_account.py --clients 260 --wrap "taskset -c 14-31"

## Why the slow seconds were slow

| suspect | what was measured | verdict |
|---|---|---|
| The growth of logs | All four runs that met a growth behind a fence, and were not overloaded already, had a p99 of 42 to 138 ms in that second. | **The cause.** [They now grow with no pause.](log-sizes.md#growing-with-no-pause) |
| The host | In each second in which it took over 3 cores, the p99 was 15 to 78 ms. Under 0.3 it was 8 to 13. | The other cause. Nothing here can mend it. |
| First writes to memory | Servers took 2 GB in one second for 1 ms of p99. But a machine's first run began with seconds of 0.4 to 2 s in two series of three. | Only where the host has never backed the pages, it seems. The runs above follow one that is thrown away. |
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
