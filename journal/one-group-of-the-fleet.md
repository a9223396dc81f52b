# One group of the fleet

[The last run](five-billion-keys.md) found 40 servers of 30 GiB full at 4.01 billion keys, and shards that stopped folding after a failover. [The fixes](three-faults-at-size.md) had run only in tests.

## The question

Do one group's 1.25 billion keys fit its ten servers of 30 GiB? After a crash under overwrites, do its 20 shards keep folding, and rebuild together over real links, with no wrong answer in a recorded history?

One machine cannot say, since a group takes about 180 GB. Groups share no room, so one is the smallest cluster that can: ten servers, five keepers and a client. What follows for 40 servers is derived.

**The answer is yes, for `feb132dc`, in one run.** The keys took 74% of the usable room. After a crash no request of the load failed, no answer was wrong, and the group was whole in 411 s.
So 40 such servers should hold five billion keys, and be full at about 6.7 billion. **Nobody has seen that.**

## The rehearsal

It had six cores of a very busy machine, and encrypted links of 2 Gbit/s for servers and 1.5 for keepers. A private build of `create` gave two shards the geometry of the fleet's 80, and `--link-mbit 200` gave each the rebuild's share that it has among 20. Keys and values had 16 bytes each.

Each index grew in 22 steps to **167 extents a copy, as the planner says**. With 167 the code of `Room` gives about 83 million keys a shard. With the last run's 273 it gives that run's 50.09 million.

| at 62.5 million keys a shard | overwrites a second, each | pause, ms | longest request, ms | index copied, s | whole, s |
|---|---|---|---|---|---|
| No fault | 10,000 | | 36 | | |
| A standby is killed | 10,000 | 59 | 191 | about 40 | 184 |
| No fault | 40,000 | | 73 | | |
| A home is killed, and rebuilds have no limit | 40,000 | 137 | 283 | 38 | 56 |

No request failed or was wrong. Nothing was being cleaned yet. [A shard that was 96% full](cleaning-beside-a-retired-copy.md#at-full-size) did fail puts, under a load near its limit.

**What binds the rebuild.**

1. *The index comes first.* Each step reads 7 MB and then writes them, so the keeper's link works in one direction at a time. The 2.4 GB took 13 s each way, and the rest was the keeper's CPU time and its waits for a core. Overlapping the two might halve it. That was not tried, since the heir's clients would pay for it.
2. *Blocks then go at the limit,* a quarter of `--link-mbit` for the group. They moved at 3.0 MiB/s a shard, and without the limit at up to 40.

The shard that had lost nothing copied its index too, which I took for a bug. But with two shards a server has one berth. With 20, `place_copies` moves only the four copies of a lost server, whichever it is.

## On separate machines

Ten servers had eight virtual cores each, and five keepers and a client had four. Connections were encrypted, and the build had no link-time optimisation. The load ran on the servers' machines, and the victim's share on the client's. Their speeds varied, since hosts took up to half of a machine's time for a while. The cluster was held for 36 minutes.

    tessera create --code 8+1 --shards 20 --log-size 256MiB --homes 10 --keys 1250000000 --link-mbit 2000

The indexes grew in 75 s. The keys then loaded in 518 s, at 2.4 million a second, with no failed put. The client took over one slow loader's keys. Servers sent 2.6 Gbit/s, which is about what such links carried last time, and each had 18.2 GiB allocated.
Two minutes of uniform overwrites then brought garbage near the point at which cleaning starts. Their own check was stopped, because I had started the control over it.

Ten machines then made 1.2 million uniform operations a second, half of them writes, and at the end read back every key that they had written. In the second run a server was destroyed, which was home to two shards and standby of two. Cleaning went on throughout.

| run | operations, millions | failed, wrong or lost | the median machine's p99 in a usual second, ms | longest request |
|---|---|---|---|---|
| Control, 100 s | 120 | 0 | 79 | **67 s** |
| Crash, 420 s | 504 | 0 | 61 before, and 37 after | 1.2 s at the crash, and **22 s** in all |

The long waits were of single clients that fell behind their timetable, and retried what was refused as busy. Each machine with a wait of over 2 s in the second run was losing 26% to 52% of its time to its host then, and the control's worst lost 55%. That is the likely cause, but it was not traced.

- **The crash** paused the shards for 88, 112, 411 and 437 ms. In the four seconds around it the median machine's p99 was 128, 1,061, 198 and 55 ms.
- **Folding went on.** Of the samples from 15 s after the crash, every one showed every shard further on, and no log ever showed more than 58 MiB.
- **The four indexes** took about 70 to 110 s to copy. The slowest two shared a keeper.
- **The rebuild** made 7.9 GiB. Eighteen shards were whole within 309 s, and those two after 395 and 411. The group moved 18 to 35 MiB/s while most shards were at work, near its reserve of 24 and well under its limit of 60. So the shares of links this slow explain the last run's pace too. By arithmetic the same reserve takes 9 minutes for 170 GB on links of 25 Gbit/s, and the limit under 4.

**Two recorded histories** of 1.4 and 0.9 million operations both span the crash. Their longest wait was 1.2 s. Their 4,200 unknown or unavailable answers are allowed ones, since a fiftieth of their requests have a short deadline.
Both **failed** a check that allowed for no difference of wall clocks. The first one's findings, of which five were shown, were puts whose relative expiry came out too early. That expiry goes by the cluster's time, and `status` showed the recorders' clock 13 ms off, and the servers' by up to 48.
Both pass with `--skew-us 50000`. That flag also blurs the order of requests, so a private build widened only the wall clock. With the exact order both pass at 20 ms, and the first at 10.

**Not tried:** four groups at once, the return of the server, a keeper's death, and the main job's 65,000 writes a second for each shard.
