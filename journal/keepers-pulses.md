# Keepers watch each other through the servers

**Problem.** Everything that keepers knew of each other went through etcd: a 2 s lease for liveness, a write for each suspected
server, and a "roll call" on top to notice a dead keeper sooner. That had four measured costs.

| fault | with etcd leases | with pulses |
|---|---|---|
| A home, a keeper and etcd's leader stop together | 4.6 to 4.8 s, since the roll call began only after the election | 1.53, 1.57 and 1.70 s |
| Each of etcd's syncs takes 500 ms | no failover in 28 s | 6.6 s |
| The keepers' link loses 15% of its packets | 8 to 10 false failovers, and waits of 12 to 16 s | none, and a longest wait under 0.1 s |
| One of 8 keepers dies | 7 shards in 8 change hands | only its own |

The figures on the right are single runs on a busy 32-core machine. The slow-disk figure was the same with leases once the etcd client
waited 4 s for an answer, so that gain belongs to the client. It is two or three commits of 2.2 s each.

| option | verdict |
|---|---|
| Shorter leases | etcd grants 2 s at least, and a new leader renews every lease. |
| Keepers talk to each other | It needs a listening port, addresses and authentication for each keeper. |
| Each keeper writes a pulse to every memory server (chosen) | The servers are already reachable, authenticated and replicated. A keeper that cannot reach them is useless anyway, and now also looks dead. |

One thing stays in etcd. Two keepers that are cut off from each other's servers would each think itself alone, so a keeper that
cannot reach more than `m` servers of a group says so in its heartbeat, and stands down if another sees better.

**Probes.** One TCP connection cannot tell a lost packet from a dead peer in less than its retransmission timeout, which is 200 ms and
doubles. UDP probes would need a second protocol in the server. So a late probe is repeated on a new connection at every beat. On top of
that, patience stretches to three times the second longest recent delay among the servers: one slow server says something about that
server, and two say something about the keeper. Both were added together, and the lossy link was not measured with only one.

**Folding on a lossy link.** With 15% of the keepers' packets lost, about one run in ten still had a put wait 7 to 8 s, with no failover. Sampling status showed one shard's report
stand still for 14 s, until its log was full. `ss -ti` showed why. A round waits for the slowest of six connections, and each lost tail cost 200 ms, and then twice that, on a path of 1 ms.
I had expected one connection stuck in a long back-off, but it was mostly many short ones. The log has room for 24 MiB of these writes.

| least wait before TCP sends again | runs | fullest log | oldest report |
|---|---|---|---|
| 200 ms, doubling | 6 | 13 to 17 MiB | 3.5 to 9.0 s |
| 200 ms, with `TCP_THIN_LINEAR_TIMEOUTS`, as on Linux before 6.15 | 3 | 9 to 17 MiB | 3.9 to 6.8 s |
| **50 ms, by `TCP_RTO_MIN_US`, with that option** | 3 | 7 to 8 MiB | 1.4 to 3.3 s |

**Status on a lossy link.** It gave a server 1 s, which is just what a lost SYN costs. At 5% loss each way, 30 of 36 looks had an unreachable server, and 24 said "not serving" or -1. Looking three
times, as it did, only drew the same lots again. It now waits 4 s for a server that the views count as up, and none of 31 looks had either. If such a server stays silent, the keepers' pulses
say whether it is silent only there.

**Dividing the shards.** Rendezvous hashing moves few shards, but with 4 shards and 2 keepers it gives one keeper three or four of them
five times in eight. Dividing by seat number is exactly even, and a death in a full row of seats moves only the dead keeper's shards.
With a second seat empty, some shards of the first empty seat may move again.

**Wrong guesses.**
- A keeper that woke from a pause sent "fit" at once, got its shards back, and only then found that it had no etcd. It now reads etcd first.
- Dropping the etcd read that a new suspicion used to cause let a keeper miss an edit, and with it that etcd had gone back. The read is back.
- An asynchronous log did not let a keeper exit while its pipe was full: the stalled write held stdio's lock, which `exit` takes.

**Slow links.** A probe is too small to notice a link of 10 MB/s, and judging by the delay of real traffic would flap, because the link
looks well as soon as the data has moved off. So one keeper times 128 KiB of verbs that change nothing against one server a second, and
1 MiB three times before it acts. It drains the server through the spec, so that room is checked as for any drain. A server that came back
behind such a link gave a longest wait of 487 ms, where p99 had been 2 s.

**What an idle cluster costs.** The aim was less than before, and it was missed. These are milliseconds of CPU a second for 8 servers, 2
keepers and 4 shards, in three runs side by side on a loaded machine. The new build had no link-time optimization.

| build | servers | keepers | etcd |
|---|---|---|---|
| 0.1.0 | 7.8 to 8.3 | 12.5 to 13.9 | 12.7 to 15.7 |
| with pulses, and probes at every second tick | 13.4 to 14.3 | 21.3 to 22.7 | 12.8 to 13.7 |

Probes and pulses together send fewer messages than the probes alone did: 167 a second against 200. In a profile by thread, the shards'
workers took 7.5 ms of a keeper's 12.8, and each of them now compares every server's progress word four times a second. Doing that once
for each keeper and group is the next thing to try. An etcd that nobody calls takes 7.5 ms.
