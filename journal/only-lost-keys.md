# A restore writes only lost keys

## The problem

Independent tests followed the manual after a loss of one segment, and the restore brought back every key that had been deleted anywhere since the backup. They also showed that two crashes made an archiver roll keys back with no operator, and that a backup tore hundreds of trades without a word. The plan's model had passed because it excused the first, and did not know the others.

## Which keys a backup writes

| option | outcome |
|---|---|
| Write absent and lost keys, as before | 2,000 of 2,000 sold items came back. |
| Write only lost keys | It had been tried for `--finish`, and [left 49 of 50 items doubled](one-restore.md) after a cold start. A restored key that is deleted answers "lost" again, and only archived keys left a ghost. |
| **Write only lost keys, and leave a ghost of every key while its shard's loss is open** | Chosen. None came back. |

Short-lived keys would then fill a damaged shard, [as archived ones do](bugs/open-loss-fills-with-ghosts.md). So the reaper reads a ghost's buckets, and frees it if no given-up slot there could pass for its key's.

Taking the excuse out of the model showed two more ways to the same harm. The manual's command may come when no loss is open, because it is a repeat or because the loss cost no key. It was then a plain `--keep-existing`. Now `--without-archive` is a word of recovery, as `--archive` was, unless the cluster is empty, and a backup that etcd's record names is not loaded again. `--all` still brings deleted keys back for those who want that.

`--other-keys absent` ended a loss whenever the archive was restored. Limiting that to a loss of every index was the first idea, but two crashes cause such a loss too. So only a cold start goes by it.

## When to start cold

| option | outcome |
|---|---|
| Every view is unproven | That says only that most servers of each group have restarted, which two crashes do in a group of three. |
| Compare the members with those from before | A waiting view takes the new servers in, and gives them the votes. Keeping the old list needs a new field in every view. |
| **Unproven, and no server's uptime reaches back past the archive's last line** | Chosen. The second test can only prevent a cold start, and is skipped if the clocks have gone back past that line. |

A sync must be enough for a cold start, but a stream that had stalled stayed off the view's list for 5 s. Making syncs wait for that list would starve them behind a slow disk, since a stream is listed only at a moment when it has all that was folded. So such a stream is listed as a bridge, which holds no folding up, and which earlier archivers understand.

## Torn transactions

Nothing that survives says which transactions touched a lost key, so the restore can only refuse and list the keys that go back. It demands `--allow-torn` if a damaged shard has ever had a transaction. The first version also required a lost key in the backup, and so [silently lost items that had moved](bugs/restore-loses-a-moved-item.md). For a shard with no index the others answer, since it goes back as a whole. The flag for that existed, but without archivers only the home had it. Now clients raise it on every copy, and every failover and split carries it, which adds up to three round trips beside the copying of the tables.

The flag does not say when the transaction was, whether its keys were archived, or whether it was only a gateway's run, which promises no atomicity. So most users of the gateway are asked. A restore that overwrites from a backup, or brings deleted keys back on request, asks for no flag: it has no history to judge by, and would always ask.

## Where it meets the rest

| it meets | what holds |
|---|---|
| A delete, and the same key created again | `View::may_be_refilled` keeps the slot, for clients and for the reaper. |
| A transaction's intent | A refill ends an intent whose fate is lost, and passes over any other. |
| Pages | They are written whatever the manner, since a lost head needs those that were merged away. |
| A full cluster | A restore that finds a shard full drops its marks. Keys that were deleted before the loss then answer "lost", and come back. |
| No etcd | A restore after a loss needs it, as before. So does `--keep-existing` in a cluster that has had one, if the configuration names etcd. |
| Programs of 0.5.0 | Nothing new is stored. Their deletes leave no ghost of a key that is not archived, and their flag dies with the home. |

Pages and counters are not in the plan's model, since it follows one key and the plan never tells them apart.
