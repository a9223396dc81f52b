# A failover does not wait for etcd

**Problem.** With syncs of 500 ms under etcd, a failover took 4 to 8 s, and now and then over 10 s (`etcd-on-a-slow-disk`, `slow-etcd-disk-stops-a-small-group`). It made three commits in a row, each of which took two or three syncs and queued behind other shards'. Any other commit that was under way held the shard's worker too.

| option | verdict |
|---|---|
| Fewer commits, or one for all of a keeper's shards | One commit still takes up to 3.5 s on that disk. |
| Every view is a draft first, and etcd follows | It saves a sound etcd's 3 to 10 ms, which the lease hides anyway. A keeper would never learn from a commit that another has claimed its shard. Not built. |
| **A commit waits 25 ms for etcd, and then goes on as a draft** | Chosen. With a sound etcd nothing changes. |

[Drafts](bugs/move-without-etcd-stops-gets.md) were barred from failovers for two reasons, and both had lapsed.

- **A draft that reached few servers may be stored late,** so it was to change no member. But [the draft after an unanswered commit](bugs/unanswered-fence-stops-growth-without-etcd.md) has since carried members and the spec, since no commit drops a member that the view before it may give data to. An earlier try had left a paused server down for the whole outage. Its return is now a draft too.
- **Every copy had to take a draft,** lest one outlive the voters and pass for current. That mattered while etcd could vouch for such a copy. Now the view is unproven unless all the copies are there, and one of those has the fence. Level 3 keeps the old rules, because keepers of 0.3.1 still let etcd vouch.

**Drafts are stored in their own term.** Before, only a new claim stored one. That stopped the worker for several calls of etcd, again every 200 ms until the keeper had noticed the outage, and a claim that succeeded threw away the state of every job. `ViewStore` now repeats one transaction in the background until a read shows its outcome. Only a view that it did not write calls for a claim.

## Results

| script | before | after |
|---|---|---|
| `etcd-on-a-slow-disk`, a killed home | 4 to 8 s | 0.3 s |
| `slow-etcd-disk-stops-a-small-group`, five silent halves | 4 s to over 10 s | 0.7 to 0.8 s |

A group also fails over and rebuilds while etcd is down, again and again (`TwoHomesDieWhileEtcdIsDown`).

**What still needs etcd.** A keeper must commit to take a shard. So a keeper that dies or hands its shards on, at the same time as a server, adds one read and one commit to the wait. Planned moves, a new level, a stranded shard and an accepted loss wait too.

**What failed.** The simulator's audit went by etcd's view, and reported an extent as used twice when it looked at a replaced home that had not heard of its fence. It now follows the drafts that have reached a quorum. Six stories had held a keeper back by cutting it off from etcd, and needed another hold.

A seed then found a draft that had reached only the server which it added to the view. No claim asked that server, and each takeover met it and stepped down, for ever. A claim now also asks the servers that deposed this keeper.

## Three scripts that failed on a loaded machine

At a load of about 150 on 16 cores, `failed-commit-stops-growth-without-etcd` and `slow-keeper-keeps-its-failover` each passed twice with this change, so their failures were not traced. The first may have met the claims that stopped the worker.

`inserts-fail-without-etcd` failed in 2 of about 24 runs, both times when the first index was 88% full. In the one whose log was kept, both shards' rehashes ended 0.3 s after the load had given up, which it does after 2 s. A smaller rehash took 0.4 to 1.1 s on that machine, and none waits for etcd. So starvation is the likely cause.

**Tried, and reverted:** folding at once when the log seems to hold many new keys, so that the rehash begins sooner. Clients met a full index in 3 of 6 runs with it, and in none of 6 without it.
