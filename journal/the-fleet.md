# The fleet

The figures are of builds between `7f8429b0` and `a194c43f`, which were shelved. Each section names its own.

**The question.** Does throughput grow in proportion to the groups, up to 35 million operations a second from 1,800 clients, and is a crash at that load over in 10 s? Do 5 billion keys fit and serve?
[Four groups](one-and-four-groups.md) collapsed near their top rate, so they come first again, and more follow only if four hold 85% of linear.

## Which machines

A group of machines with four cores was bound by its links, which are tunnels that run on those cores. If eight cores carry twice as much, the fleet needs half as many groups and machines, and is nearer to the 40 servers that it is meant to have.
Eight machines with `iperf3` can tell.

They do not. Two machines with eight cores sent 6.0 and 3.2 Gbit/s, and two with four sent 1.2 and 4.1. None used over two cores for it. So machines have four cores, and their links differ by a factor of five.
Keys are spread evenly, so the slowest server binds a cluster. Each run therefore measures all links first, and makes servers of the fastest machines.

## One group's share of 5 billion keys

**The question.** A twelfth of the keys is 417 million, which takes 140 GiB and so does not fit one machine. Does one group load them without stalls, and how long does that take? That decides whether twelve can be tried.

**At `7f8429b0` it failed.** Ten servers of 14 GiB had 20 shards and four keepers, and 150 clients on ten machines loaded values of 100 bytes. With all links in use at once, each carried about 2 Gbit/s.
The load ran at 1.3 million keys a second until the indexes had to grow, at 30 million keys, and at 0.55 million after that. Within 90 s more, two of the ten machines gave up with "the index must grow", so the run was ended at 80 million.
The keepers' links bound it: each received 1.7 Gbit/s, which is 1,500 bytes for each insert. Each step of an index paused its shard for 80 to 240 ms, about every 3 s.

## Four groups again

**The question.** [A slow server no longer fails requests](one-slow-server.md) on one machine. Do four real groups now carry 85% of four times what one does on the same machines, once cleaning has settled?

**They hold, at `c52eb123`.** The method is that of the earlier runs, but refused requests were dropped, logs began at 128 MiB, and the slowest 8 of 105 machines were left out. With all links in use, the servers' sent 2.1 to 3.3 Gbit/s.
One group then ran on a quarter of the same machines. No accepted request failed, and no answer was wrong. Times are of the median machine and the worst.

| groups | keys | offered, millions | done | median, ms | p99 of gets, ms | messages for 1,000 | a server sends, Gbit/s | clients' CPU |
|---|---|---|---|---|---|---|---|---|
| 1 | plain | 3.30 | 3.18 | 33, 331 | 76, 948 | 38 | 2.8 | 81% |
| 1 | plain | 3.88 | 3.57 | 87, 340 | 478, 1,049 | 20 | 3.2 | 86% |
| 4 | plain | 6.21 | 6.15 | 44, 122 | 117, 273 | 116 | 1.5 | 66% |
| 4 | plain | 11.64 | 11.06, 11.11 | 160 to 200, 424 | 340 to 392, 1,124 | 36 to 42 | 2.6 | 85% to 90% |
| 4 | placed | 12.42 | 12.18 | 17, 103 | 110, 419 | 15 | 2.8 | 65% |

Where each refused about a twentieth, four groups did 87% of four times one. Against the most that one did, plain keys reached 78% and placed ones 85%, but four were never offered that much.

At 7.7 million a second, a home lost power, another was cut off 20 s later, and a keeper lost power after 20 s more. The median machine's p99 went from about 170 ms to 943 and 1,224 for the first, to 524 and 2,298 for the second, and did not move for the third.
The longest wait was 6.2 s, and 0.2% of the requests were refused. **The rebuild crawled, at 7 to 20 MB/s for each group,** so 4 of 6 GB were still to do after 75 s.

## Twelve groups

The smallest cluster that could reach 35 million has twelve such groups, and 120 client machines with 15 clients each.

The build was `b3ad766b` with the first form of [the work on busy links](after-a-crash-on-busy-links.md). The slowest 21 of 310 machines were left out, and the servers' links sent 1.8 to 3.4 Gbit/s. There were 192 million keys. No accepted request failed, and no answer was wrong.

| keys | offered, millions | done | seconds | median, ms | p99 of gets, ms | longest wait | messages for 1,000 | a server sends, Gbit/s | clients' CPU |
|---|---|---|---|---|---|---|---|---|---|
| plain | 34.9 | 16.75 | 20 | 398, 596 | 1,053, 2,147 | 9.1 s | 121 | 1.9 | 94% |
| placed | 37.8 | **35.19** | 30 | 29, 239 | 281, 721 | 4.7 s | 17 | 2.6 | 71% |

Placed keys are bound by the servers' links. Plain ones are bound by the client machines, since each batch visits 120 servers. Garbage was still rising slowly at the end, so cleaning had not quite settled. Keepers also failed one server over for a slow link, and took it back.

**A mistake lost the rest.** A home was then destroyed, another cut off and a keeper destroyed, at 70% of that rate. But the machines then stood idle for over 20 minutes, and their samples of load grew too large to be collected, so those results never arrived.
The machines' time had run out too, so 5 billion keys were not tried.
