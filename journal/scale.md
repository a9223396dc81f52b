# What 40 servers and 1,800 clients exposed

The runs are [at the end](#the-runs). Each change was measured on the same machines before and after, once.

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

## The runs

These are of release 0.1.0 and the builds before it, whose memory server had one thread.
Unless a table says
otherwise, the load is the [main job](../docs/benchmarks.md#the-main-job), groups are 10 servers at 8+1, and a figure is from
one run. No run had a wrong answer. Figures that name no commit date from `7932675`, whose clients took more CPU than now.

| target | result |
|---|---|
| At most 32 MB for a client | Met: 14 MB. |
| The stall does not grow with the data | Met: 0.2 to 0.4 s, from 0.2 to 8.3 GB. |
| No failed operation when a server of every group dies | Met. |
| A longest wait of 1 s then, with 1,800 clients | Met on separate machines (0.63 to 0.75 s) and on 32 cores (0.52 s). **Missed** with all of it on 8 cores (1.3 to 2.3 s). |
| 85% of linear throughput from 10 to 40 servers | Met (105%) if batches grow with the cluster. **Missed** (43%) if they do not. |

### Many processes on one machine

    benchmarks/fleet.py --kill --connect-timeout-ms 10000 --clients 64 450 1800

Each row had a machine to itself. It is virtual, with 8 AMD EPYC cores and 32 GB, and the network is loopback TCP. Settings are the defaults, on
servers of 1 GiB. All clients start together. The rate is 18,000 operations a second, since twice that fills the machine
at 40 servers and 1,800 clients. After 20 s a home in every group is killed, all at once.

| clients | servers | CPU: clients | servers | keepers | messages an operation | p99 | client memory | log held | longest at the start | after the kill | until whole |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 64 | 10 | 19 | 13 | 1.3 | 0.8 | 0.5 ms | 13.4 MB | 7 of 134 MB | 1 ms | 180 ms | 0.4 s |
| 64 | 20 | 25 | 18 | 1.9 | 1.1 | 0.6 ms | 13.4 MB | 12 of 268 MB | 4 ms | 304 ms | 0.5 s |
| 64 | 40 | 34 | 27 | 4.0 | 1.6 | 0.8 ms | 13.9 MB | 16 of 537 MB | 2 ms | 667 ms | 0.5 s |
| 450 | 40 | 90 | 70 | 4.9 | 3.2 | 1.1 ms | 13.7 MB | 42 of 537 MB | 32 ms | 781 ms | 0.5 s |
| 1,800 | 10 | 98 | 63 | 1.5 | 3.6 | 1.0 ms | 13.3 MB | 45 of 134 MB | 259 ms | 499 ms | 1.1 s |
| 1,800 | 20 | 114 | 86 | 2.9 | 3.7 | 1.5 ms | 13.4 MB | 53 of 268 MB | 43 ms | 859 ms | 0.8 s |
| 1,800 | 40 | 131 | 92 | 4.6 | 3.9 | 2.0 ms | 13.9 MB | 52 of 537 MB | 42 ms | 1,368 ms | 1.2 s |

No operation failed or ended as unknown. The table is of an older build. On 8 cores of a 32-core machine whose others ran the main
job, the last row's steady load took 70% of the cores, and the wait after the kill was 2.0, 2.3 and 1.6 s on `c994c29`, against 2.0,
2.4 and 1.6 s on `d7f03d1`. On `3a36872` it was 2.2 and 1.7 s on those 8 cores, with the rest idle and `--prefault`, and 0.52 s on all 32.

- CPU is in microseconds an operation. It is high because each client has at most 14 operations in a batch, and wakes 20
  times a second. It follows the number of messages, which stops growing once each operation sends its own.
- A client has one connection to each server, and none to etcd. etcd uses about 1% of a core in every row.
- An idle client holds no log. At 1,800 clients each writes 1.5 times a second, and each write holds 8 KiB for about 3 s.
- When 1,800 clients close and open again together on these 8 cores, some need more than the default
  `connect_timeout_ms` of 2 s at 40 servers, and fail to open. Hence the flag. With 75 clients on each of 24 machines,
  the default is enough.

### The stall and the size of the data

    benchmarks/all.sh growth

The home of six servers at 4+1 is killed under 77,500 operations a second from 64 clients. It holds the whole index. No
operation failed. The quiet machine is the one above. The busy one has 32 virtual cores, and ran other work at a load
average of 120 to 220.

| keys | on the dead server | longest wait, quiet | until whole, quiet | longest wait, busy | until whole, busy |
|---|---|---|---|---|---|
| 300,000 | 0.2 GB | 226 ms | 0.2 s | 323 ms | 0.8 s |
| 3 million | 0.9 GB | 272 ms | 0.6 s | 329 ms | 3.5 s |
| 10 million | 2.8 GB | 215 ms | 1.9 s | 350 ms | 9.7 s |
| 30 million | 8.3 GB | does not fit | | 435 ms | 32 s |
| 30 million, of 100 bytes | 1.5 GB | 201 ms | 0.8 s | | |

The quiet rebuilds run at 1.5 GB/s. At 8+1 on ten servers, losing 1.8 GB of blocks alone (`--victim blocks --keys
12000000`) stalls for 33 to 71 ms and rebuilds at 0.4 GB/s.

### Separate machines

Each node is a virtual machine on AMD EPYC, with 2 cores for a server and 3 or 4 for clients or a keeper. Each group of 10
servers comes with 6 client machines, and 10 shards with logs of 64 MiB. There are 4 or 8 keepers. The first two tables are of
`e56dd8b` or shortly before, except for the rows marked †.

**The network is a tunnel in user space**, with a round trip of 1 to 2 ms and packets of up to 60,000 bytes. It takes
about one core on each node, and carries some 600 MB/s in large packets or 20,000 small messages a second. Speeds vary
between runs, and processors by up to a factor of 2 between nodes.

#### Throughput

Each client machine runs this, on 60,000 keys of its own:

    tessera bench --key-prefix NAME: --keys 60000 --clients 4 --shape closed --in-flight 512 --warmup 6 --seconds 12

| `--homes` | in flight in a client | 10 servers | 20 | 40 | of linear | messages an operation |
|---|---|---|---|---|---|---|
| 10 | 512, 1,024, 2,048 | 1,580,000 | 3,640,000 | 6,600,000 | 105% | 0.05, 0.06, 0.11 |
| 10 | 512 | 1,580,000 | 2,300,000 | 2,730,000 | 43% | 0.05, 0.10, 0.27 |
| 1 † | 512 | 670,000 | 1,030,000 | 1,580,000 | 59% | 0.05, 0.10, 0.20 |
| 10 † | 1, with 75 clients a machine | 61,000 | 97,000 | 155,000 | 64% | 2.7, 3.0, 3.4 |

Another run of the first cell gave 1,390,000. The first row can pass 100% because its larger batches hide more of the round trip.

**The limit is the tunnel on the servers' nodes.** The busiest server node uses 1.1 to 1.3 cores, of which
`tessera-memd` takes at most 0.2 †, or 0.3 as a group's only home. The tunnel's cost is mostly for each packet. A batch of
fixed size is cut into more messages as servers are added, so that row gains little. A real network moves this limit,
but the same rule then applies to the server's own thread.

#### 1,800 clients

Twenty-four machines start 75 clients each at the same moment, for 90,000 operations a second in all, with the default of one home.
About 10 s later the keepers raise `homes` to 8. After a minute a home in every group is killed, all at once. These are three runs, which
were interleaved with three of `4a25b04`, whose keepers leave a group on one home. No operation failed or ended as unknown.

| | longest wait at the start | while the shards spread | median latency | longest wait after the kill |
|---|---|---|---|---|
| Homes spread | 0.14, 0.14, 0.21 s | 0.82, 0.59, 0.77 s | 3 ms | 0.75, 0.63, 0.74 s |
| One home | 0.15, 0.33, 0.33 s | | 7 to 8 ms | 3.2, 2.1, 2.2 s |

The cluster is whole about 2 s after the kill. Shards then take turns to move to the spare server, for another 10 s.

#### Faults

On `7932675`, forty servers with `--homes 10` carry 306,000 operations a second from `tessera bench`. Six more machines run `tessera
chaos record`, at 2,000 a second each.

The faults come about 20 s apart, and each server that they hit is a home and a standby.

| fault | longest wait of the bench |
|---|---|
| A server's machine is destroyed | 0.79 s |
| A server is cut off both ways, for 8 s | 0.79 s |
| What a server sends is lost, for 8 s | 0.83 s |
| What is sent to a server is lost, for 8 s | 0.99 s |
| A keeper is paused for 8 s | under 0.4 s |
| A server, a keeper and a recorder are cut off together, for 5 s | 1.9 s |

None of the bench's 40 million operations failed or ended as unknown. The recorders' 1.6 million operations, and a
final read of every key, **pass `tessera chaos check --skew-us 11000`**. That bound is the measured spread of their
clocks. They had 303 unknown and 436 unavailable outcomes; one in 50 of their operations has a deadline of 1 to 300 ms.
Their longest wait was 6.6 s, and one of them was cut off for 5 s.
