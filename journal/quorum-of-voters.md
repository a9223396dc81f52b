# A quorum of servers behind every view

**Problem.** Three faults on real processes had one cause: a few servers could vouch for a view by themselves.

- etcd was restored from an old copy during a partition. Two of six servers had gone on with the keepers, new keepers went on with the other four, and keys were created twice.
- A home and its standby were given up with `accept-loss`, and came back. They showed each other's epoch, so idle and new clients read old values and lost puts there.
- The earlier answer, in [etcd-goes-back.md](etcd-goes-back.md), was a set of guesses about when a keeper should doubt etcd. It left the first case open by design.

| option | result |
|---|---|
| More guesses, on the keeper's side only | Cannot work. To a new keeper, a home without power and a home that went on elsewhere look the same. The side that *goes on* has to be limited too. |
| A majority of the servers in the spec | Not built. A group of six would stop at its third loss, however long it had been whole in between. A shard that moves would need both groups. |
| **A majority of voters, who are the servers that are up, changed by joint consensus** | Chosen. Seven servers can fall silent one after another down to two. |
| Count the published view as the quorum's record | Not built. The last commit of a failover makes it active, so clients would act on it as soon as the copies alone had it. A separate word goes first, which costs one round trip for each commit. |
| Compare revisions | Not built. Every claim raises the revision, so a keeper on the wrong branch can overtake the right one without ever reaching a quorum. A generation rises only after the last one has reached a quorum, and has a random stamp. |

The keeper's `vouched` state, its watch for long sleeps, and the count of unheard racks are gone, with two mutants.

**Clients** use the same voters. They could have been told by the keeper, but gets must work with no keeper. A roll call is one READ to each voter each
second, and rides on other messages. A client that has been idle for 2 s pays one round trip. It compares revisions and not epochs: the voters can shrink
without a new epoch, and a client with the old voters would otherwise find a quorum among servers that have merely been left behind.

**Wrong guesses.**

- *A refused connection shows that a voter is dead.* A firewall that rejects gives the same on both sides of a partition. A refusal counts only after `accept-loss`.
- *Voters can always be padded to 2m + 1 with servers that are down.* Seed 576: at 1+1 on three servers with one dead, status said whole, and the next crash then stopped
  the shard for good. A shard with a voter that is down is now not whole.
- *Half is not a quorum.* With two of four servers silent, no view could record them as down, and keys on them timed out and were not reported as lost. The home now breaks ties.

**Small groups.** At 2+2 on four servers, surviving any two losses means that either half goes on alone, so both can. At first half counted as a quorum there, guarded by
the keeper's memory of its own view and by a mark in etcd. A new keeper with an unnoticed old copy of etcd passed both guards.

| option | verdict |
|---|---|
| The half with the home goes on | It is safe, and it is kept. But it cannot be the whole answer, because the home may be among the dead. |
| etcd has a vote | An old copy of etcd would cast it a second time. |
| Allow the shape, and let it wait after `m` losses | Status could never say `whole`, and the second parity would not buy what it seems to. |
| **A quorum is always a majority, and `create` refuses fewer than `2m+1` servers** | Chosen. It costs 2+2 a fifth server, and changes nothing for a code with `k` above `m`. Both guards and their mutants are gone. |

That choice was [undone](bugs/small-groups-do-not-fail-over.md), because such groups must still fail over. Racks are not refused, because a group with too few has always been allowed to run. `can_lose` counts the quorum too, so 1+1 in two racks says that it can lose none.

**The price.** When most of a group is silent at once, its shards wait, where two servers used to be enough. Each failover takes one or two more commits, after the pause.
