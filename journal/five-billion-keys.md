# Five billion keys on 40 servers

**The question.** Do 40 servers load and serve the brief's five billion keys, and is a crash at that size over in 10 s? One machine holds a fortieth of them, and has loaded and crashed that share.
It cannot say what the links make of the load, whether a view and a status of the whole size work, or how long a server's 17 GiB take to rebuild over a network.

The smallest cluster that holds them has 40 servers with 32 GiB each. Those machines also run loaders, so that only keepers and a few clients need others.

**The answer is no, for `f5ab3f5d`.** Forty servers of 30 GiB said "full" at 4.01 billion keys. With ten more the cluster reached 4.55 billion, and then one fault of keepers stopped writes for minutes.
A crash at that size paused its shards for 75 to 232 ms. No answer was wrong, and no write was lost. [Three faults at size](three-faults-at-size.md) has the causes, and two fixes. With them [one group of the four](one-group-of-the-fleet.md) held its share.

## Method

Each figure is of one run, without link-time optimisation. The servers had eight virtual cores, and 18 keepers and ten clients mostly had four. The servers' links sent 1.0 to 3.5 Gbit/s in `iperf3`, 78 together, and the keepers' 29 together.
The hosts took a tenth of the median machine's time, and half of the worst's. Keys and values had 16 bytes each, and connections were encrypted. The cluster was made with:

    tessera create --code 8+1 --shards 80 --log-size 256MiB --homes 10 --keys 5000000000 --link-mbit 2000

Fifty machines then each ran `tessera fill` with four clients and a prefix of its own. The fills were stopped by the total, so they have no times of finishing.

## The load

| phase | seconds | limit, s | million keys a second | servers: Tessera, stolen, idle, % | a server sends, Gbit/s | what bound it |
|---|---|---|---|---|---|---|
| The indexes grow | 155 | 110, for 392 GB from the keepers | | 3, 5, 85 | 0.1 | The keepers' links, and then the slowest keepers: the last tenth took 100 s. |
| The first fill | 137 | | 1.1 | 9, 13, 58 | 0.3 | **Admission** |
| Patient fills, up to 4.01 billion | 1,050 | 610, for 1,570 bytes a key from the servers | 3.7, and 5.3 at best | 18, 10, 57 | 1.2 | The slowest shard |
| After ten servers were added | 400 | | about 1 | 14, 13, 58 | 0.6 | Indexes that grew again, and something untraced |

**Admission took the load for overload.** A put took longer than the 90 ms that it wants, so each shard's allowance sank to its spare, and a key cost 0.16 messages. A trial build let a long timeout stretch that time, and a key then cost 0.013.
That became [the rule for patient clients](one-admission.md). [The rehearsal](rehearsing-five-billion.md) had forecast 7.5 minutes, and had fitted.

A loader goes at the pace of its slowest shard, and that was one whose keeper's host was starved. Stopping that keeper took the rate from 3.7 to 4.3 million, and 40,000 puts in flight for each client, in place of 25,000, to 4.9. Neither lasted.

## Crashes at 4.5 billion keys

Forty-nine machines each made 20,000 operations a second, uniformly over all the keys of their prefix, with 15% writes and every answer checked. A server that was home to two shards and standby of two then lost power.

| run | the four shards' pauses, ms | the median machine's p99, ms | failed |
|---|---|---|---|
| The first, 70 million operations | 90, 104, 169, 172 | Tens of seconds | **3.2 million** |
| The second, in another group, 53 million | 75, 89, 176, 232 | About 82 before, 350 for two seconds, and then 78 to 118 | 0 |

The first run says nothing about its crash. From its start, and until 11 s after the crash, shards of another group folded nothing. Their puts failed, and each client's requests piled up behind them.
In the second run the first rebuild was still going on, a starved machine's requests took up to 5 s before the crash too, and one machine gave no result in time.

**The rebuild is slow.** It moved 20 to 220 MiB a second. After 250 s only 11 of the first group's 20 shards had all their blocks, and the machines were given back before either group was whole. At that pace a server of 170 GB would take well over the minutes that are wanted.
