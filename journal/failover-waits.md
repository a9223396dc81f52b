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
still well above the 450 ms that detection takes, also with `--prefault`. Only a few writes wait that long, and they were not traced at that load.

**Rebuild.** A block went in rounds of four parts, each round waiting for its slowest, with three more round trips between blocks.
Three blocks now move at once, each in a sliding window. One shard rebuilds 0.85 GB/s with its thread nearly busy. A gigabyte at 6+1
costs 1.4 s of keeper and 1.6 s of servers, mostly in the kernel's copies and the decoding. The client's own copy out of its receive
buffer was 4% of that, and was left.

| not done | why |
|---|---|
| Skip the lease when the old home refuses connections | A firewall can refuse for a server that still answers others. |
| A shorter silence or lease | The first invites false failovers, and the second adds a message to most ticks. |
| Hold the rebuild back while clients catch up | It was under a tenth of the extra work in the fleet's run. |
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

**What remains.** A keeper that stays dead costs its lease: up to 3.1 s, or 4.1 s from when etcd is back.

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
