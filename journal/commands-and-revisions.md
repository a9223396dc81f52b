# When a command is done

**Problem.** `drain`, `drain --undo`, `drain` and `remove-server` all succeeded, and stopping the removed servers then lost half the
keys. The second drain looked at the servers, saw "draining and empty" from the first drain, and returned. The keeper was then just
acting on the undo, and put data on those servers. Next it read a spec that lacked them, refused to follow it, and stayed on the
undo for good. It took a keeper 100 ms from etcd to show this every time.

There were two faults. A command believed a status that an earlier edit had produced, and a keeper could reach a later spec only by
way of certain earlier ones.

| option | verdict |
|---|---|
| Each command checks harder before it writes | Any check can be overtaken between the look and the commit. |
| Keepers follow every revision in order, from an etcd watch | Compaction and a restored etcd both lose revisions, so the gap has to be handled anyway. |
| A lock in etcd around each command | It does not help, since the race is between a command and a keeper. |
| A command waits for the serial that it wrote, and a shard keeps a removed server as draining until it is empty (chosen) | The check before `remove-server` becomes a courtesy. Safety rests on the wait after it. |

The commands moved from the command-line code into `src/admin`, as coroutines on an `Env`. The simulator's operator had its own copy
of "drain and remove", which is why a million seeds never found the fault. It now runs the real commands, while up to three rivals
undo and redo the drain.

**What went wrong on the way.** The first version remembered the serial of an edit even when the edit was refused, and then waited
for ever for keepers to reach it. One seed in about 300 showed that, once drains could be refused for lack of room.

**A file that mixes two clusters.** Commands compare the id in etcd's spec with the ids on the configured servers. Demanding that all
servers agree would stop a command because of one stale address, so most of those that name a cluster decide. `recover-etcd` into an
empty prefix has no id to compare, so it refuses while the cluster's keepers report and none shows up under that prefix.

## A keeper that starts together with `create`

`create` waits for the cluster to serve only if a keeper is running. A keeper that was started at the same moment had not yet announced itself, so `create` returned
and the next put failed with "it holds no cluster". A pause of 1 s before the put cured it, which showed the race.

`create` at first looked for a keeper for up to 1 s, and a keeper that started more slowly still met the race. Now a client that finds servers with no cluster keeps asking until its
timeout. That also covers clients that start beside `create`. The price is that the error for a cluster that was never created comes after 2 s.
