# The rules of fairness, in full

The manual gives these rules in a table. This is their full form, with each reason and constant, as of `209b6c9d`.

## Inside a keeper

The keepers divide the shards among themselves, and one thread works on each shard. That thread holds the shard through a `ShardTerm`, which commits views and has the
connections to the servers. Its **jobs** see only a narrower interface, `ShardOwner`, so that each can be tested alone (`tests/sim/keeper/jobs_test.cpp`). Folding is the most urgent job. Cleaning,
rebuilding, resizing the index, deleting expired keys and checking for damage run beside it, a short step at a time (`src/keeper/scheduler.h`).

Nobody knows the rates of the links, but a link with nothing to spare has a queue. So rebuilds, moves, folds, cleaning and scrubs carry their bytes in slices, which grow while they arrive within 2 ms of the
network's round trip, and shrink or rest when they are later (`src/remote/spare_links.h`). They never fall below a segment in 32 s. A fold or a cleaning stops giving way when writers would otherwise wait, or garbage is a quarter above its setting. One more thread of each keeper
[makes blocks for any shard](../docs/protocol.md#a-rebuild).

While a shard needs about half a core or more, it has ten more threads, called **hands** (`src/keeper/crew.h`). They read, check, code and send records over connections of their own, which are listed on each server so that a successor
cuts them too. Only the shard's own thread changes slots and tables.

Keepers find a dead server with **probes**, which are empty READs on connections that carry nothing else. When a probe is late, another
leaves on a new connection, so that a lost packet does not pass for silence. While several servers are slow to answer, the cause is
probably load or the keeper's own link, so every server is given longer.
A server also counts as silent while the kernel has to resend over a fifth of its probes, and none to most other servers. It stays in use if its group has `m` others out, or lacks data without it.

Keepers watch each other through the servers. Each writes a **pulse** to every server's directory a few times a second, and reads the pulses of the others. A pulse says
whether the keeper is fit to work, and which servers it suspects, which gives the others a second opinion. None of this waits for etcd, so it goes on while etcd elects a leader.

The shards go to the keepers that are fittest. One leaves its shards to the others if it reaches fewer servers than they do, cannot commit to etcd, is short of descriptors, or has a stuck thread. One that has just
started waits for twice `--open-chunk-ms` and a second, so that a keeper which keeps restarting disturbs nothing. Once a second each keeper also exchanges 9 KB with every server, which finds a path that drops only large packets.
A keeper for which that takes over 50 ms, and eight times as long as for another, leaves its shards to the others for a minute, and for longer if that recurs. It keeps them while it has a failover that will end within 10 s.
Its readings of etcd are compared in the same way, with the time by which they exceed 150 ms on average. For those it stays out only until they have been quick for 5 s.
Taking a shard needs etcd, so a keeper goes on with a shard that it is leaving until the successor has taken its servers over.

## Who waits

### Writers of one key

A writer that finds another's claim on a slot waits for it, and then presumes its holder dead and claims over it. The first wait is four round trips plus at most 10 ms, and
each further claim doubles it. A write does not wait for a claim of its own that a broken connection has left. A writer that keeps losing writes on the home how long it has been trying, and newer writers of that key then let it go first.
It also writes its own round trip there, which for a client that polls once a tick is the tick. If it dies, the others wait eight of those, and at most 2 s.

A put with no condition need not win. If another such put is published while it waits, it ends as applied and at once overwritten, since nobody could have seen it. So it posts its age only if the key has other kinds of writes too.

### Writers that outrun folding

The log empties only as fast as the keeper folds it. Three rules share it out when writes come faster. [The API](../docs/api.md#overload) says what a caller sees.

- The keeper publishes a **pace**, which is how long each client must leave between two chunks. It adjusts the pace to keep the log a little over half full. All clients get the
  same pace, and so equal shares.
- A client's writes wait in line for its next chunk. It accepts only about as many as the log has lately taken from it, and refuses more as busy.
- A large value needs a long free run of the log. A writer that finds none reserves one, which the others keep out of and the keeper folds first. The oldest such writer gets the reservation, and meanwhile small chunks keep to the lower half of the log. The holder keeps looking for other runs too, since no keeper may be folding.

A client that needs less than its share is not held back, and gets never wait for the log. A large value holds up its client's next write to that shard for at most a second.
`submit` refuses a write when the client's unfinished writes to that shard are over one of these limits:

| what is limited | the limit |
|---|---|
| Their bytes | What the log took from this client in about the last half second, but at least 1 MiB and at most 4 MiB. While the log is overloaded the least is 64 KiB. |
| The oldest one's wait for the log | 250 ms, if the log is overloaded and eight are waiting, and otherwise 5 s |

The largest unfinished write is not counted, nor is the size of the new one. So these limits never refuse a write when none is ahead of it. An update counts as a write of the size that the client has lately written.

A memory server takes its connections in turn, which alone would slow a fold just when the server is busiest. So a connection with a long transfer may go on for a quarter of the time that it has waited, and at most 4 ms.

By default a client closes each chunk within a second. If it has died or frozen, the keeper cuts its connection after `--open-chunk-ms`, and closes the chunk. A dead client needs no other recovery.
A client whose round trip is over a quarter of that time says so in its chunks, and gets four times as long. The keeper allows up to 3 s more when it has had to cut clients again and again, since they are then probably only slow. It allows half the time if the chunk lies in a run that a large value has reserved.

### Clients of an overloaded home

A batch costs the servers about the same number of messages whatever its size, so an overloaded cluster does the most work on fewer and larger batches. One object, the **budget**, decides what a client takes on (`src/client/policy/budget.h`).

While the homes of over an eighth of the shards have been late for three batches in a row, the steps of a batch wait longer for each other, and so gather what comes meanwhile. Once that queue is over 30 ms, the client also keeps a gap
between its batches, of eight times the excess and at most about half a second. This is called the **throttle**. A gap sheds no bytes, so with smaller messages than 16 KiB it begins sooner, from 8 ms on. A request that comes in a gap starts with the next batch,
when 2,000 have gathered, or after half of its timeout, whichever is first. A short stall, a lost packet or a dead server does not start the throttle.

A client is behind when even its newest answered get is half a second old, counting the gap, or when it has itself stalled for so long. At the first sign it accepts no more requests than it has in flight. If it stays behind, it keeps only as many as it
can answer in about a quarter of a second, and at least 256. The limit doubles at most four times a second, and ends when it has refused nothing for 5 s. A client with `io_thread` queues its gets instead.
While it has that limit, its own waits for a processor count as a queue, and the gap can reach 2 s.

### Readers of a slow server

A client need not wait for the keepers' verdict on a server that holds only blocks. If one has owed it a reply for 100 ms, and for four times as long as the others take, the client
decodes that server's blocks from parity until the server answers promptly again. Only the loss of a home or a standby pauses a shard.

If one server is steadily slower than the rest, a client also spaces its messages to it, and refuses the requests that would keep its queue over 100 ms (`src/client/policy/backlogs.h`). Other requests go on.

### Planned moves

A **planned move** gives a shard another home or standby although none has failed, as when a server is drained or added. It takes up to two steps, and each pauses the shard as a
[failover](../docs/protocol.md#a-failover) does. Many pauses at once would add up to one long wait, so each needs a **permit**, which is a record in etcd:

- At most one shard of a group is paused for a planned move at any moment. A shard that changes groups counts in both.
- A move begins only when the group has had no pause for the time of [`--silence-ms`](../docs/configuration.md#tune), or for four times that after a failover. The pause of a rehash need only have ended.
- Nothing that restores protection waits for a permit. That covers a failover, a missing standby, and a move that spreads the copies over more racks.
- A move whose server or keeper fails is finished as a failover, which frees the permit.
- A failover can be stuck for lack of a server or of room, which a move might free. So moves go on past one that has lasted 10 s, at one every 10 s.
