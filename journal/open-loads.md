# A restore that is run again

## The problem

An interrupted restore must be run again, and then writes every key that is absent. An independent test sold items between the two runs, and all of them came back.

## Options

Only the last was built.

| option | why not |
|---|---|
| Keep an empty cluster shut until its restore has ended | One key in the cluster, or a restore in parts, would leave the bug as it was. |
| Record how far the restore has come | After a kill, the keys that were in flight are still in doubt. |
| Give each restored key a request id of the restore | It needs no etcd, but adds 16 bytes to every record, makes every later put read the key first, and ends with the id's life. |
| Pass over every ghost | A watch or an undone transaction leaves one on a key that was never restored, and so does an earlier delete of a key with request ids. Those keys would silently be missing. |
| **Deletes leave a ghost that names the restore** | Chosen. |

The name is `Spec::load`, which was free while no loss is open, and the ghost has it as an entry among its request ids. It holds the time of the load's start, so that a key which expired earlier does not count. So no format changes, and programs of 0.5.0 carry both. Their own deletes leave no such ghost.

A client plans a delete on the view that it has, which may be from before the restore. So a new load ends the epoch, as a new level does. That also fences the writes of a restore that another has superseded.

## What it costs

- A restore that does not overwrite needs etcd and the keepers, if its configuration names etcd, and pauses each shard's writes once.
- Until it has ended, no delete frees a slot, and each ghost lasts for at least 15 minutes. A restore that is abandoned stays open until `tessera restore --finish --without-backup` or another whole restore, and status says so. No timer ends it, because the repeat's answer would depend on that.
- A repeat after the restore has ended is a new restore, and brings deleted keys back.

## Where it meets the rest

| it meets | what holds |
|---|---|
| A failover | The ghost is an ordinary record. A put whose outcome is unknown is sent again, and passes over it too. |
| Its own death | The load stays open. See above. |
| A transaction, a watch, or a declined request | `Planner::finish` makes every ghost, and keeps the name only if the key had a value or the name. |
| Expiry | The reaper names the load, and leaves such a ghost while that is open. |
| Pages | They leave no such ghost. The head decides. |
| A loss | Its restore ends the load. |
| A full cluster | Deletes work, and free the value. |
