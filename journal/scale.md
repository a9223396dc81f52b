# What 40 servers and 1,800 clients exposed

The runs are those of docs/scale.md. Each change was measured on the same machines before and after, once.

## Fixed

**One death moved every home of the group.** With `--homes 10`, killing one server in each group gave each client 203
view changes, and the keepers' logs were full of planned moves. A shard's home was its rank among the live servers, so
all ranks shifted. At the fleet's size that would copy every index of the group.

| option | verdict |
|---|---|
| Rendezvous hashing | Moves the least, but with one to four shards for a server some get three times the load. Not built. |
| A table of homes in etcd | Balanced and stable, but the keepers of a group would have to agree on it. Not built. |
| A seat from the server's place in the spec | Chosen. Only the dead server's shards move. Its heirs carry more until it returns. |

The cluster settled in 4.2 s instead of 12.7, and waits over a second lasted 3 s instead of 9. That run also had the next
change, so the two are not told apart.

**Clients asked for views at a fixed 10 ms.** Each look goes to three servers, so 1,800 waiting clients could send
540,000 messages a second, mostly to the copies that the keeper needs. This was found by reading, after 1,800 clients
failed to open on an overloaded machine. The gap is now a third of the trouble's age, up to 160 ms, unless a server has
shown a newer revision. Opening also waits longer before it asks more servers. Messages for each operation over the
whole run fell from 3.8 to 3.3. The price is that a client may learn of a failover's end a third late.

**A keeper gave up its shards when a server of every group died.** With only 64 clients, the longest wait was 0.25 s with
one group, 1.07 s with two and 1.39 s with four. The keeper that noticed first had more than `m` suspects beyond the
others, and took itself for cut off. Suspects are now counted for each group: 0.20, 0.32 and 0.63 s.

**Folding was bound by round trips.** At 5.2 million operations a second, writes waited up to 9 s while gets took 0.2 s.
Four logs were full and the keepers were nearly idle. A fold took 2 MiB through several round trips of 30 ms. It now
takes up to 8 MiB once the log is half full. The longest wait fell to 0.48 s, and throughput rose to 5.6 million.

## Not fixed

**Messages grow with the number of servers.** A batch of 512 costs 0.05 messages an operation on 10 servers and 0.30
on 40. One home for each group only brings that to 0.20, because records still spread over all servers, and it lowers
throughput from 2.4 to 1.6 million. What works is a larger batch: 87% of linear. A proxy for each machine would give
that to small clients, at the price of a hop. It is not built.

**Readers do not raise `homes`,** nor do a few very busy writers: see [homes-by-writers.md](homes-by-writers.md).

**The wait at 40 servers and 1,800 clients on 8 cores** is traced in [failover-waits.md](failover-waits.md).

**A keeper that is cut off from etcd repeats its warnings.** It logged "is down" 7,490 times in 5 s, once for each try
at a commit.

**Opening can outlast 2 s.** It takes six round trips, and 1,800 processes on 8 cores wait long for each. The error then
names a server that refused, although the cause is the others' slowness. A longer default would delay the error for a
cluster that is really down.

## Wrong guesses

- That 1,800 slow writers would exhaust small logs. They held 46 of 134 MB at worst, because folding starts at 3/8.
- That the machines' clocks agreed within 50 ms. The first history failed its check at that bound, on five keys, each
  with an operation of one recorder. Timing round trips between the machines showed that recorder's clock 72 ms from
  another's, and at that bound the history passed. A bound so wide hides stale reads, so the run was made again with the
  clocks set from each other. They drifted 10 ms apart in five minutes, and that history passes at 11 ms.
- That clients which wait for each answer would scale linearly. They reach 64%: messages for each operation rise from
  2.7 to 3.4, probably because a lease on each of more shards has to be renewed.
