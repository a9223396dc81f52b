# A stamp is a lease

**Problem.** With no keeper, a client waited 2 s for a stamp and then went on. So a home or a whole group that had been put back to a snapshot
[answered with old values](bugs/restore-goes-unnoticed.md). A restored server equals a paused one byte for byte, so the only cure is to wait.

## The rule

Nobody uses a server unless a keeper has vouched for it lately, or the reader has watched it since. The [protocol](../docs/protocol.md#a-machine-that-is-restored-from-a-snapshot) has the steps.
These were the decisions.

**Watching needs one connection.** The old rule asked only for readings less than 2 s apart. But a snapshot that is taken after the last keeper's death has the very stamp that the client has been
watching, and a restore can be quick. It cannot keep a connection that has carried bytes since the snapshot.

**Clients raise and tell nothing.** A writer made three rounds four times a second, a CAS on each voter every second, and one more raise as it closed. Every client also read 1 KiB from each voter and each copy
every second. None of that covered a writer that crashed. What is left is one comparison for each new connection, which finds restores of under 2 s.

**Writes after the last stamp are found in the logs.** They go on for up to 3.25 s: a stamp is new for 1.25 s, and a check lasts for 2 s. Each is in the log of every copy, so after a lapse the keeper merges all logs and replays them.

| how to keep clients out until then | verdict |
|---|---|
| Each shard's worker stamps its own copies | A keeper's death would lapse its shards until they had changed hands. |
| The attendant waits until every shard on the server has replayed | One stranded shard would stop all the others. |
| The attendant spoils the epoch words | A worker's next WRITE repairs them. |
| A number in the view | It needs a new format, and clients would have to compare it with something on the server anyway. |
| **The stamp counts its lapses, and the epoch word says which number the shard has dealt with** | Chosen. Both words are read already, and both had room. A keeper of 0.3.1 writes zero to both, and its clients ignore them. |

The same rule closed another gap. Servers that had been given up were stamped a moment before they heard of the later view, and served for that moment.

**The record is in etcd.** Other groups could be witnesses too, but most clusters have one group, and a keeper's disk goes with its machine. Any keeper writes the record once it lacks what that keeper knew half a second before, so
the rate does not grow with the keepers. The put is unconditional, since whoever knows more puts it back. By default etcd keeps every revision, and at some hundreds of bytes a second it would reach its quota within months, so keepers compact it.
Leases make no revisions, but hold only their id, and belong to no prefix.

**A silent copy is awaited after a lapse.** Take a standby that has lost power beside a good home, and a standby that is paused beside a home that went back. A keeper that has been away sees the same in both. Going on serves the first and loses
writes in the second, so it waits, and `accept-loss --switched-off` is the operator's word. At first a drain was that word. But it is refused in a group with no spare, and seed 94 of `changes` lost a write when the silent home was merely being drained. This is the largest price: four stories expected a failover with no command after the only keeper and a server had gone together. I first meant to go on, and to count the silent server among the `m`.
But waiting does close this case, so it may not be a limit. A server that refuses connections still counts as dead, as it does for a rebuild and for `accept-loss`, although a firewall can fake that. At first so did one whose new connections ended at once, as they do at a proxy whose server has gone. A seed then broke one call to a standby that was merely cut off, and the keeper went on with a restored copy alone. That rule is gone (`AHomeGoesBackWhileCallsToItsStandbyBreak`).

## What waiting cannot close

**A restore within 2 s.** Between a client's last look at a server and its next verb there is always some time, in which a snapshot can be taken, another client can write, and the server can go back. Only a check inside the server could close that, and a server runs no logic.
A shorter lease makes the time shorter, and makes every hiccup of the keepers an outage.

**Every copy goes back to a time after the last record.** Let a snapshot of the group be taken after the last count that reached etcd. A write is acknowledged, its client and all keepers die, and the group is restored. Now take a second run, in which the write is never made and
the group is only paused. Every machine holds the same bytes in both. To refuse the first is to refuse the second, which is every restart of all keepers, and that must need no operator. Or the write must wait until etcd has a count from after it, and then an outage of etcd stops all writes.
Both are ruled out. Refusing only when the servers are far ahead of the record does not help, since the snapshot may be just as old as the record.

A snapshot from the last keeper's last quarter of a second is closed by [receipts](receipts.md).

## Wrong guesses

- I let the keeper judge a lapse as a client does, so a stamp that fell when the cluster's time was corrected made one. Two of the fixed seeds then waited for a silent copy. The keeper has the counts, and needs only to have had the server in view.
- A stamp was the keeper's estimate of the cluster's time. With a monotonic clock that ran fast it lay in the future, looked new after a restore, and seed 937 lost writes. With a slow one it looked old to every new keeper. It is now the middle of that estimate and the two wall clocks.
- Only workers raised the counts. With a dead keeper's shards stuck behind an outage of etcd, stamps went on while counts stood still. The attendant now raises a count that has stopped, but only after it has seen a worker raise it on that connection, or it would help a restored server to catch up.
- Of two chunks in one place, I kept the home's. But a keeper's last free can reach the home after the snapshot, and a client can then reuse the place (seed 1082). The home's chunk now gives way unless it has a record that is still needed.
- A worker went on folding while the lapse was pending. It then freed the standby's chunk, which the restored home lacked.

## Cost

A lone reader sends 118 messages for 24 gets in `ASlowNetworkCausesNoMoreMessages`, where it sent 142, and at most 181 on a slow network, as before. That story allowed half as many again, or 213, and now allows 72 more, or 190.

A lapse costs each shard one failover without a copy of the index. Each keeper reads one key of etcd twice a second. With no keeper, writes stop after about 3 s, where they used to go on until the logs were full.

**Tests.** `tests/sim/keeper/lapse_stories.cpp` with its mutants, the seeds' restores, and the scripts in `tests/repros/snapshots`.
