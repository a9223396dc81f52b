# Why writes waited for seconds after a failover

**Problem.** A home that was killed near the peak made writes wait 1.5 to 6 s, although the failover's own pause was 0.1 to 0.3 s. The same waits came whenever
the cluster was overloaded.

The runs here had ten prefaulted servers of 4 GiB at 8+1, with logs of 128 MiB, under the main job on one 32-core virtual machine. Its peak was about 750 clients
when its host was quiet, and under 600 at other times. They are single runs unless a cell has several figures.

## How the cause was found

The first guess was hot keys. With long round trips, writers might keep claiming over each other, and conflicts had indeed doubled. So each write recorded the time of every step, and one in
300 of those that took over 400 ms printed its record. Of 36 that were read, every one had spent most of its time waiting for room in the log, and none had
waited for another writer. A sample of the looks at the chunk table then showed three things.

1. **The logs were two thirds full before any fault.** At 525 clients they held 265 MiB of the 384 that small chunks may use, although only about 150 MiB of that was records. The rest was the
   empty part of open chunks. A failover closes all of those, and then every client needs a new one for its backlog.
2. **Looks found no room in a log that had plenty.** Folds free long stretches, so a window of 64 units was often wholly taken. Each miss cost a pause.
3. **Under overload the keepers were nearly idle while the logs were full.** They used under a tenth of a core each.

The second wrong guess was that the keepers lacked CPU time. A higher priority changed nothing. A memory server gave each connection one turn of 256 KiB in each pass of its queue, and
with a thousand busy connections a pass takes 10 to 25 ms. That allows a fold at most 25 MB/s, where each shard needed about 40.

## What each change gained

| change | load | before | after |
|---|---|---|---|
| Folds start at 16 MiB and not 64, and grow with the backlog (`557e269`) | | Not measured by itself. | |
| After a miss, a wider window and a search from a random free unit (`ed06015`), and chunks that last half as long (`a261c92`). These two were measured together. | 525 clients, home killed | The logs hold 265 MiB, and the longest wait is 876 ms. | 185 MiB, and 449, 425 and 460 ms. The last run had 500 clients. |
| The same | 700 clients, home killed | 4.7 s | 2.6 s, with keepers at a higher priority |
| A long transfer goes on for a quarter of the time that it has waited, up to 4 ms (`1e804eb`), and a look at a full log rides on another message (`e146eb3`). These two were measured together. | 1,000 clients before and 1,200 after, with the cluster on four cores | After 5 s the logs are still full, and writes wait up to 5.8 s. | After 5 s they are half full, and writes wait up to 0.55 s. |

Shorter chunks cost a light load 0.6 messages a tick, so `8cbd892` keeps them for logs that hold much.

## What failed

| idea | result |
|---|---|
| A window of 1,024 units after every miss | At a full log the looks raised the bytes received for each operation from 1,101 to 1,495. The window is now 512 units, and narrow again while the log is overloaded. |
| Keepers at a nice value of -10, and etcd too | A kill gave 425 ms against 449, and a silent home 2.6 and 2.8 s against 2.0. Overload was no different. |
| After a pause, a client sends its backlog in up to 16 parts, the oldest first | A silent home gave 3.0, 3.0 and 3.1 s against 3.2, and a kill 591 and 607 ms against 767. The runs' own spread is larger than that, so it was not kept. |
| A take of up to 2 MiB in a small log, so that a batch of 64 puts of 16 KiB needs only one | 40 to 45 messages a batch, against 46 to 57, and no less CPU time. See below. |

**Batches of 16 KiB values.** Such a batch sends 40 messages if the logs have 32 MiB, and 12.5 if they have 128 MiB, where a batch of gets sends 7. The client's CPU time for each put
is then 29 and 16 µs, against 7 for a get. Since larger takes did not help, the likely cause is that one such client keeps a small log full. A put also crosses the network about 4.2 times: to two logs, to the keeper, and
to its stripe. So it cannot cost less than about four gets, and in the last run it cost 103 µs in all processes against 25.

## What remains

**A silent home near the peak.** Clients gather 0.6 s of requests before they hear of the failover. A profile of the next 0.6 s had up to 20 of the 32 cores clearing new huge pages for the clients'
memory pools, 12 core-seconds in all. The keepers and servers share those cores, so the log's transfer took 200 to 900 ms in place of 70. Memory that is touched for the first time seems
unusually slow on this virtual machine, which also shows in the first second of every run. On 62 separate machines, at a far lower rate, a destroyed home cost 1.2 to 1.4 s.

**A keeper's death with small logs.** Another keeper takes over after about 1.5 s. At 2.5 million operations a second a log of 128 MiB lasts less than that, and writes waited 556 and 930 ms. With logs of
256 MiB, on three homes, the longest wait was 38 ms.

**Planned moves** still copy the whole log while the shard is paused, which took 50 to 180 ms at that rate. [The pause of a failover](pause-of-a-failover.md) has the options for copying it beforehand.
