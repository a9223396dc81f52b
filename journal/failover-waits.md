# Where a failover's wait went

**Problem.** A killed home cost 245 ms of an allowed 250, a silent standby 942 ms of 1,000, and 40 servers 1.4 s. The lease is
112 ms of the first, and the silence 400 ms of the second. The rest was found by merging timestamps from keepers and clients. The
figures here are single runs on 4 cores, at a quarter of the main job or with 900 clients.

| where | change | before | after |
|---|---|---|---|
| A worker polled for broken links every 20 ms, and retried after 20 more. A client looked for views at a third of the trouble's age. | It wakes when a link breaks. Clients with many waiting requests look more often. | 257 ms | 192 ms |
| A writer's back-off grew with its age, so after the pause all slept 40 to 80 ms. | It counts from the first loss since the fault. | 192 ms | 129 ms |
| While a standby was silent each writer of a hot key claimed over the last, doubling the patience to 400 ms. | Claims from before a fault do not count. | 659 to 813 ms | 528 to 599 ms |
| One timer served a client's looks at all groups, and each look asked three servers. | A timer for each group, and one idle member. | 1,472 ms | 1,239 ms |
| A client dialed the dead servers 11 times, 4 of them only to give them up. | It does not. Views also parse faster. | 1,068 to 1,134 ms | 674 to 724 ms |

**First touch.** On this virtual machine a fresh page is written at 0.45 GB/s, and a used one at 20 GB/s. A new standby's thread
stands still for that: giving it four logs took 190 to 300 ms, against 25. The old rebuild figure, 0.47 GB/s, is the same number.
The systemd unit takes its memory at the start, and `tessera up --prefault` now does. The last row above was measured with it.

**The fleet on one machine is bound by its processors.** The steady load takes 55% to 70% of them, and a failover gives each client
about 20 more messages and 16 views to parse. A waiting client was not scheduled for 750 ms at a stretch. **The gains above did not
carry over to 1,800 clients on 8 cores**, where the wait stayed at 1.6 to 2.3 s. On 32 cores it is 0.52 s.

**At the full main job** a killed home went from 255-281 ms to 174-213, and a silent standby from 963-1,472 ms to 726-909. The second is
still well above the 450 ms that detection takes, also with `--prefault`. [A later section](#the-backlog-of-a-silence) traces it.

**Rebuild.** A block went in rounds of four parts, each round waiting for its slowest, with three more round trips between blocks.
Three blocks now move at once, each in a sliding window. One shard rebuilds 0.85 GB/s with its thread nearly busy. A gigabyte at 6+1
costs 1.4 s of keeper and 1.6 s of servers, mostly in the kernel's copies and the decoding. The client's own copy out of its receive
buffer was 4% of that, and was left.

| not done | why |
|---|---|
| Skip the lease when the old home refuses connections | A firewall can refuse for a server that still answers others. |
| A shorter silence or lease | The first invites false failovers, and the second adds a message to most ticks. |
| Hold the rebuild back while clients catch up after a crash | It was under a tenth of the extra work in the fleet's run. |
| Threads that read and decode for a shard's worker | One shard does 0.85 GB/s, so four should reach the target. That has not been shown beside the main job. |

**Wrong guesses.** That a writer waited for its own abandoned claim: marking those changed nothing, because releases bring back
other writers' claims. That moving several blocks at once had gained nothing: a block interrupted by the prober's verdict waited a
second for the next plan, which hid the gain.

## The waits of 8 s in `tessera chaos`

**Problem.** Campaigns kept showing a longest wait near 8 s, of a promised 10. The histories of every round that waited over 4.5 s were
kept, and laid beside the faults and the keepers' logs. The first four minutes at 4+1 and 4+2 gave waits of 7.8 and 7.5 s, alike:

| part of the 7.8 s | s | whose |
|---|---|---|
| etcd, a keeper and the home are killed, and stay down | 2.1 | the fault's |
| etcd starts, and elects itself | 1.8 | etcd's |
| The restarted keeper shares the shards with its own dead predecessor, until that one's lease lapses | 3.6 | Tessera's |
| The failover, and the requests that waited | 0.2 | Tessera's |

A lease of 2 s lasts 3.6 because an etcd that restarts renews every lease, adds its election timeout, and looks for lapsed ones twice
a second, and a keeper looks every 0.6 s. With the longest holds and pauses that the campaign can draw, the sum would pass 9 s.

The same lease explains a new keeper that took 3 s too long while `m` servers were silent. With two of 4+2 frozen and both keepers
restarted, all shards had noted the loss after 2.3 to 2.9 s, in five runs. They now have after 0.52 to 0.54 s, of which 0.4 is the silence.

| option | gain | verdict |
|---|---|---|
| **Of two keepers with one name, the one that wrote to etcd last counts** | All 3.6 s, and the shards change hands once instead of twice | Chosen. A keeper that finds itself passed over, and so is alive, lists itself under a name of its own. |
| Keepers count each other's heartbeats, and do not go by leases | 1.6 s, also for a keeper that stays dead | Not built. Each heartbeat would be a write to etcd's disk. |
| A shorter election timeout for the etcd of `tessera up` | Up to 2 s in campaigns | No: it would help no real cluster. |

A keeper that stayed dead still cost its lease, until [keepers noted each other's suspects](#a-keeper-that-dies-with-a-server).

**Wrong guess.** That the new keeper waited for the silent servers to vouch for its view. It stops waiting at the prober's verdict, as
`AKeeperIsReplacedWhileTwoServersAreSilent` shows. The stories of the change are `AKeeperRestartsWhileEtcdIsDown` and `TwoKeepersHaveOneName`.

## A keeper that gets no replies from etcd

**Problem.** A keeper whose requests reach etcd, but whose replies are lost, can change no view. Its blind renewals still kept its lease
alive, so nobody took its shards. It was found by reading why a campaign's wait had ended when it did. With the real etcd a call gives up
after 2 s, just as the lease ends, so it is a race: 1 failover of 12 took 6.4 s, and the others 3.1 to 4.2. In the simulator a call gives up
after 1 s, as it does for each member of a larger etcd, and the shards never failed over.

| option | verdict |
|---|---|
| **After a failed call, read something before renewing** | Chosen. All of 24 real failovers took 3.1 to 4.3 s. It costs one round trip when etcd returns. |
| Pause before the next try | It closes the race only while a call's limit is as long as the lease. |

The story is `AKeeperIsHeardByEtcdButGetsNoReplies`.

## The backlog of a silence

**Problem.** Under the main job a silent home cost up to 1,181 ms. Timestamps from keepers and from every slow write were merged, with a
profile of the same interval. All runs here are `tessera measure failover --warmup 4 --seconds 3 -- --prefault`, on 7 cores that compilers
shared. No operation failed or ended as unknown.

| ms after the fault | what happens |
|---|---|
| 420 to 480 | Both keepers suspect the server. The spread is the phase of the probes. |
| 550 to 620 | The new views are active. A silent home's lease hides all of the keeper's work. |
| until about 1,200 | 180,000 waiting requests go on at once. Half of all CPU time is the first touch of clients' new memory. |

| cause | change | longest wait, ms |
|---|---|---|
| | Before | home 1,171, 1,200, 1,286 |
| Each waiting get became a job of 3 KB or more. | A batch stays whole, at 64 bytes and the key for each get. | 909, 918; on busier cores 1,298 to 1,511 |
| The oldest request took each step beside all the others, and all needed buffers at once. | The backlog leaves in portions, the oldest first. | home 686, 758; standby 778, 781 |
| After a silent standby, writers waited up to 130 ms for their own dead claims. | A writer that logged in the last epoch claims over them at once. | standby 764, 876 |
| Writers of a hot key stood back for a priority word from before the failover. | The word lapses with its epoch. | standby 773 to 842, on busier cores |
| The rebuild competed with the backlog. | After a silence it waits for as long again. | home 784 to 874, against 838 to 1,059 in alternate runs |

The third and fourth changes each remove a stall that the traces showed, and each has a story. Their gain in the longest wait is within the noise.

| runs | before | after |
|---|---|---|
| Home, alternating, very busy cores, without the last change | 1,388, 1,463, 1,489, 2,050, 1,491 | 901, 834, 825, 875, 1,302 |
| Standby, the same | 1,100, 1,055, 1,341, 1,169, 1,222 | 814, 871, 845, 859, 798 |
| A killed home, the same | 290, 418, 196, 281, 275, 300, 212 | 247, 197, 358, 336, 296, 247, 183 |
| Home, quieter cores, all changes | | 686, 723, 800, 714, 751, 755, 757, 778, 769, 698 |
| Standby, the same | | 704, 784, 692, 781, 740 |
| Home, quieter cores, with the rebuild at once (`96a9488`) | | 692, 756, 747, 818, 857, 818, 790, 736, 787, 802 |

The main job does 253,288 and 243,770 operations for each CPU-second, against 216,028 and 255,205 before, at the same p99.

**What remains.** The slowest writes wait up to 190 ms for their first chunk: the log is half full, folding waits for the index copy, and a try
takes tens of milliseconds while 64 clients share the cores. After a silent home the next second's p99 is 6 to 12 times normal on these cores, against
a target of 3. No request of that second waits over 25 ms, so the backlog is gone by then. The rebuild is the likely cause, but that was not traced.
After a silent standby or a killed home the p99 is at most 1.3 times normal.

**Wrong guesses.** That clients ask the silent server for views, that a second pause follows, or that the pace holds writers back: the traces show
none of these costing much. That holding the rebuild back caused the high p99: without it, that is 5 to 13 times normal.

## A keeper that dies with a server

**Problem.** Its shards waited for its etcd lease, for 2.3 to 3.1 s in all.

| option | verdict |
|---|---|
| **Each keeper notes every keeper's suspects, and loses its shards if it has not after 1.1 s** | Chosen: 1,438, 1,334 and 1,357 ms. It costs nothing, and takes no shard, while no server is suspected. |
| Take the shards of a keeper that does not share a suspicion | A keeper that alone is cut off from a server would take them all. `OneKeeperAloneSuspectsAServer` fails with it. |
| Heartbeats in the memory servers | Not built. It needs a place in the format, and would judge busy keepers while nothing is wrong. |

The 1.1 s are one look at etcd, which a keeper takes every 0.6 s, and 0.5 s to answer. The story is `AKeeperDiesWithTheHome`.
