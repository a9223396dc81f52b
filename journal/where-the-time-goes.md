# Where the fleet's time goes

**The question.** With the brief's 40 servers and 1,800 game servers on separate machines, how long does the main job take beside the least that those machines could need, and is the rest spent computing, sending or waiting?
One machine cannot say, since its 32 cores fill before one group of the four does, and loopback has no links. [The earlier fleet](the-fleet.md) had 120 servers, and no account of its waits.

The smallest cluster that has that shape is 40 servers, 16 keepers and 72 client machines with 25 game servers each, all with four cores.

## The machines, and how far this is from full size

The run has the brief's servers and game servers, but **144 million keys and not 5 billion,** which would take more memory than all the machines that could be had. Their links also cannot carry 35 million operations a second.
Servers had eight virtual cores and 13 GiB, and the others four. The cluster was four groups at 8+1, with 80 shards, ten homes in each group, logs of 256 MiB and encryption. Each client machine had a million plain keys and a million [placed](../docs/api.md#placed-keys) ones, of 1,200 bytes.
The network is a tunnel that runs on the machines' own cores, with a round trip of 2 ms at rest. The hosts took a tenth of the median machine's time, and up to two thirds of the worst's. Each figure is of one run of `ce865931`, without link-time optimisation. No answer was wrong, and no write was lost.

**The limits** are those of the links, since no request touches a disk, and Tessera used under a tenth of the servers' and keepers' cores.

- In `iperf3` the servers sent 1.5 to 4.7 Gbit/s each, and 129 together. The job itself reached 170, so that is the figure used. An operation needs about 860 bytes from them: its record, once for a get and once to the keeper for a put, less the three in ten that a tick merges. So the limit is **24.7 million a second.**
- For a load, the keepers must send each record with its parity, which is 1,404 bytes. Their links sent 56 Gbit/s together, so 72 million keys need **14 s.**

`benchmarks/many_machines.py` took the samples. "Tessera" is its processes' share of the cores, with their system calls. "Stolen" is what the host withheld, and what is left is the tunnel and the kernel. Waits in queues are mean lengths over rates. Disk waits were under 0.6% everywhere.

## The first table

A rush is a fixed number of operations, offered at the brief's rate by 1,800 new clients, which repeat what is refused. Shares are of the median machine, until 90% had finished.

| phase | limit, s | half, 90%, last, s | servers: Tessera, stolen, idle, % | clients: the same | a server's link, used | a byte waits to leave a server: median, worst, ms | the last three machines |
|---|---|---|---|---|---|---|---|
| Load 72 million plain keys, by 1,800 clients | 14 | **44 of 72 machines gave up at 10 s** | 4, 17, 54 | 17, 6, 60 | 11% | 33, 353 | |
| The same by 288 | 14 | 105, 111, 135 | 4, 12, 65 | 9, 7, 67 | 11% | 15, 88 | 35 to 49% stolen |
| Placed keys, by 288 | 14 | 48, 52, 67 | 4, 11, 63 | 11, 9, 64 | 19% | 17, 61 | 42 to 45% stolen |
| A rush of 105 million, placed | 4.3 | 11.8, 14.9, 15.7, and 0.8% were never issued | 6, 9, 65 | 18, 6, 55 | 38% | 30, 488 | 58 to 63% stolen |
| A rush of 35 million, plain | 1.4 | 13.4, 14.0, 15.6, and **24% failed** | 5, 11, 58 | 37, 7, 32 | 19% | 41, 708 | One was 63% stolen. Most waited out deadlines at a few servers. |

These are steady loads of 12 to 45 s, in which refused requests were dropped. Times are of the median client machine.

| keys | offered, millions | done | writes among them | median, ms | p99 of gets and writes, ms | messages a second | a server sends, Gbit/s | failed or unknown |
|---|---|---|---|---|---|---|---|---|
| placed | 5 | 4.8 | 15% | 15 | 207, 340 | 500,000 | 1.2 | 0 |
| placed, and a home loses power | 15 | 14.1 | 14% | 30 | 289, 860 | 530,000 | 3.0 | 45 |
| placed | 35 | 22.2 | 7% | 143 | 558, 2,139 | 360,000 | 4.3 | 0 |
| plain | 2 | **1.2** | 15% | 319 | 1,208, 2,584 | 710,000 | 0.7 | 113 |
| plain | 35 | 7.1 | 11% | 409 | 10,066, 10,066 | 450,000 | 2.5 | **8.5 million** |

## What it shows

**The machines mostly wait, and what they wait for is messages.** A byte lay in a server's send queue for 13 to 60 ms, and unread in its receive queue for 1 ms or less. Whatever the load, the fleet carried 360,000 to 710,000 messages a second.
So the rate is about that many over the messages that an operation takes. Placed keys in full ticks take 0.016, and then the links bind, within a fifth of the limit, although that mix is short of writes. Plain keys in small ticks take 0.58, since each tick visits 40 homes several times.

**The tail is slower machines,** and with plain keys one of them is everybody's. In the overload, 45 of 72 machines first failed on the same server, of which the host took half. Nothing refused requests for that server before they had waited for 10 s.

**"The log is full" was also said of logs that were nearly empty,** at 1.2 million operations a second, and it ended the load of 1,800 clients. The suspect is the race of so many writers for chunks, over round trips of 50 ms and more.

**The crash.** The median machine's p99 went from about 260 ms to 805 for a second, and stayed near 390 while the rebuild ran. Shards paused for 1.2 to 3.0 s, of which 62 to 85% was the log's transfer. The longest request took 10 s.
After 45 s, 5.5 GiB were still to be rebuilt, at 77 MiB/s. For half a minute `tessera status` took over 4 s.

Two smaller things showed. Keepers gave their shards away eight times for a link that seemed slow, twice in an idle cluster. And indexes were resized 270 times in spite of `create --keys`, one with a pause of 553 ms, since placed keys and the failed load made the shards unequal.

## What follows

1. Admission must count for each shard, and refuse before a slow server's requests reach their deadline. It must also keep making batches larger where messages bind.
2. Taking a chunk must work for 1,800 writers over slow round trips.
3. The log's transfer is most of a failover, and the rebuild is slow.
4. CPU time, which binds on one machine, does not bind here.

## After batches, one rule of admission, and cheaper chunks

**The question.** Those changes were made on one machine, where messages are cheap. Do they end the failures above, do they gain or cost on the same machines as the old build, and how many bare messages can those machines carry? Does one wide group recover from a crash faster than four of ten?
It takes a cluster of the same shape.

The machines were others, and had 72 million keys. The old build is `ce865931`, and the new one `191470a8` with `--link-mbit 4000`. Each figure is one run, and the new build ran first. No answer was wrong, and no write was lost.

**Bare messages.** An echo of 400 bytes out and 2,000 back, on the same 72,000 connections, made 1.49 million a second. Tessera's most was 870,000, so messages cost it more than bare ones, but the network's ceiling is within a factor of two.

Loads are of 36 million keys, so their limit is about 7 s. The rushes' limits are as above.

| phase | build | half, 90%, last, s | servers: Tessera, stolen, idle, % | clients: the same | a byte waits to leave a server: median, worst, ms | stolen from the last three, % |
|---|---|---|---|---|---|---|
| Load plain keys, by 1,800 clients | new | **56 of 72 machines gave up** | | | | |
| The same by 288 | old | 34, 35, 75 | 4, 7, 64 | 11, 3, 65 | 13, 79 | 19, 34, 55 |
| | new, over what the failed load had left | 52, 55, 68 | 3, 12, 67 | 8, 5, 74 | 18, 126 | 26, 24, 28 |
| Placed keys, by 288 | old | 20, 29, 41 | 4, 8, 66 | 11, 4, 66 | 14, 67 | 6, 20, 55 |
| | new | 21, 26, 38 | 4, 7, 65 | 11, 5, 65 | 14, 51 | 37, 43, 44 |
| | new, one group at 8+2 | 42, 49, 69, and some began 10 s late | 4, 6, 69 | 8, 3, 72 | 11, 102 | 15, 39, 37 |
| A rush of 105 million, placed | new | 9.2, 13.3, 15.5, and 0.5% were never issued | 6, 6, 68 | 18, 4, 55 | 35, 239 | 22, 4, 64 |
| A rush of 35 million, plain | new | 11.1, 12.2, 13.5, and 0.4% were never issued | 6, 9, 60 | 30, 5, 41 | 42, 503 | 8, 52, 56 |

| keys | offered, millions | build | done | writes among them | median, ms | p99 of gets and writes, ms | messages for 1,000 | failed or unknown |
|---|---|---|---|---|---|---|---|---|
| plain | 2 | old | 1.4 | 15% | 222 | 1,166, 2,785 | 618 | 4,226 |
| | | new | **1.9** | 15% | 203 | 526, 961 | 431 | **0** |
| plain | 35 | old | 7.2 | 11% | 411 | 7,516, 10,066 | 65 | 1,690,850 |
| | | new | **10.5** | 8% | 350 | 776, 1,778 | 38 | **4,730** |
| placed | 35 | old | 23.8 | 9% | 170 | 520, 1,971 | 14 | 0 |
| | | new | 22.1 | 6% | 136 | 432, 1,225 | 16 | **327,704** |

The old build's machines began its placed run far apart, and had only 3 s in common, which flatters its rate and spared it a common start. The new build's failures there were all in the warm-up, and mostly named one server. They were of [a few clients that filled their limit for a silent home](one-admission.md#storms-silent-homes-and-starved-writes).

A home then lost power under 15 million placed operations a second, with the new build.

| layout | shards' pauses, s | of the longest, the log's transfer | the median machine's p99 before, and its worst second, ms | failed or unknown | the rebuild |
|---|---|---|---|---|---|
| Four groups at 8+1 | 1.2, 2.5, 6.0, **7.7** | 92% | about 300, and 633 | 8,279 | Ten of 20 shards were whole after 85 s, of which the last 35 had no load. |
| One group at 8+2 | 2.4, 2.5, 2.8, 3.7, 5.0, **11.6** | 88% | about 450, and 2,768 | 96,866 | No shard was whole after 55 s. |

**So the wide group did not help here, and broke the promise of 10 s.** Both pauses are worse than the first run's 3.0 s. The old build's crash was not repeated on these machines, so it is not known whether the code or the machines made that difference.
In that build keepers with long round trips folded more at a time, which may have left more in a log. They have since gone by their quickest reply, so that would no longer happen on these machines. Several shards also copy their logs to the same new standby at once.

## What stands in the way

1. **A failover copies the log over busy links.** That is now the worst thing measured, and a failover that copies nothing is the cure.
2. **Rebuilds get far less than their reserve,** which would be 50 MB/s from each server. Long round trips were [the cause](reserve-by-the-clock.md) where that was reproduced on one machine.
3. **Plain keys take too many messages.** Their rush takes ten times its limit, and that of placed keys under four times. Fewer homes were not tried, since the links of so few could not carry the load.
4. **Overload starves writes,** and a crowd of loaders still fills the logs.
5. The tail is mostly machines that their hosts starve. Game servers cannot hand their work to others, so nothing was built for that.

## After quicker failovers and rebuilds

**The question.** What is the top rate of 1,800 encrypted clients on 40 servers, and what binds it? At 70% of it, is the p99 normal within 10 s when a home is destroyed, another is cut off, and a keeper dies, and is a recorded history right through all three?
The changes to failovers and rebuilds were made on shaped links of one machine, which cannot carry that many clients.

The build was `144801ad`, without link-time optimisation, and each figure is one run. Four groups at 8+1 had 80 shards, logs of 128 MiB, `--link-mbit 2000`, 13 keepers and 18 million placed keys. Each of 45 machines ran 40 clients.
**These machines were slower than the earlier ones,** so the rates do not compare. The servers' links sent 0.6 to 2.9 Gbit/s in `iperf3`, 59 together, and the hosts took a sixth of the median server's time. No answer was wrong, and no write was lost.

The load by 180 clients finished on half of the machines after 20 s, on 90% after 23 and on the last after 27, against a limit of 6 s for the keepers' links. The hosts took 31 to 50% of the last three. Servers were 65% idle, and a byte waited 25 ms to leave one.

| offered, millions | done | writes among them | median, ms | p99 of gets and writes, ms | servers: Tessera, stolen, idle, % | clients: the same | a server sends, Gbit/s | a byte waits to leave a server: median, worst, ms | failed or unknown |
|---|---|---|---|---|---|---|---|---|---|
| 6 | 5.7 | 14% | 27 | 403, 864 | 6, 20, 51 | 33, 8, 25 | 1.2 | 26, 111 | 0 |
| 10 | 8.2 | 13% | 57 | 524, 1,778 | 7, 17, 52 | 39, 11, 14 | 1.7 | 34, 265 | 473 |
| 35 | **12.8** | 12% | 155 | 491, 1,812 | 7, 19, 52 | 42, 14, 6 | 2.4 | 44, 318 | 14,484 |

**The top rate was 12.8 million, and only with most requests refused.** The servers then sent more than in `iperf3`, so that gives no limit, and the clients' machines had no idle time left. Their tunnels took about as much of it as Tessera.
The tail is the starved machines' again: the worst client machine's median was ten to twenty times the usual one at the lower rates.

**Derived, and not run:** that is 133,000 operations a second for each Gbit/s that servers send, and 535,000 for each of their cores. So 35 million need 260 Gbit/s, which is 40 servers with links of 10 Gbit/s two thirds used, about 65 cores of servers, 12 of keepers and 210 of clients.

Three faults then came under 9 million offered, of which 7.9 were done. Before them the median machine's p99 was 350 ms.

| fault | the four shards' pauses, s | the median machine's p99, ms | the repair |
|---|---|---|---|
| A home's machine is destroyed. | 0.6, 0.6, 1.7, 2.4 | 2,500 at worst. From the sixth second it was about 520. | The last shard had its blocks after 92 s. |
| 88 s later, another is cut off for 25 s. | 2.0, 2.0, 2.1, 3.4 | 3,600 at worst, and then **about 1,200 for the rest of the run** | Moving its shards back took 80 s, with pauses of up to **5.1 s.** |
| 85 s after that, a keeper loses power. | None | No change | |

So a failover's pause is well under the 7.7 and 11.6 s of the last machines, but **the p99 was not normal within 10 s of the cut.** It had begun to rise 4 s before, and no run of that length without faults was made, so the hosts may be to blame in part.
The faults were timed in advance, and the later two came shortly before the cluster was whole again. Of 1.9 billion operations, 4,271 failed and 676 were unknown, and the longest took 10.6 s.
A history of 698,566 operations, recorded through all three, passed `tessera chaos check`. It had 9,428 unavailable and 1,482 unknown.

What is left: a planned change of home still copies the whole log, rebuilds are slow beside a load, and the links of a crashed server's heirs fill.
