# Which folder an archiver may write to

## The problem

A sync promises that a key outlasts a power cut, so the archiver's next start must find what was written. Two things broke that.

- **`archiver-writes-to-a-replaced-folder`.** An independent test copied both folders and renamed the copies into place under running archivers. Syncs ended OK and `tessera archive` exited with 0. After a power cut, 10 of 10 synced orders were absent. The archiver checked only that each open file still had some name.
- **`unmounted-disk-passes-for-a-copy`.** An archiver that started before its disk was mounted took the empty mount point for a new disk. The keepers filled it, and it confirmed syncs. The mount then hid them.

## A replaced folder

After each `fdatasync`, the archiver compares the device and the inode of the file's path with those of its descriptor. That also covers a mount over the folder, an unmount and a changed link. It costs two calls of `stat` and two of `fstat` beside each `fdatasync`, which was not timed.

The first idea was that check alone. But new files, removals and repairs go by path, and so reached the other folder: an archiver could have removed, from the operator's copy, a base that only the former folder had superseded. So every use of a path first compares the folder with the one that was locked.

Opening the new folder and going on was rejected. What the archiver has confirmed is in the former one, so an operator should look first.

## A missing disk

Nothing in an empty folder tells a new disk from the mount point of a missing one, so somebody must say which it is.

| option | result |
|---|---|
| Demand that the folder exists. | A mount point does, and systemd makes the unit's. |
| Demand that it is on another device than its parent. | Many archivers rightly share a disk. |
| A flag of the archiver. | It would stay in the unit, and pass the mount point at each start. |
| Let `tessera archive --to` mark the folders. | It needs no new step. But it is run again after a power cut, which is when a disk fails to mount. |
| **A command that is run once, `tessera init-archive DIR`.** | Chosen. |

A folder that has a cluster's folder needs no mark. So earlier archives open as they are, and `up --archive` needs no step: it starts its archivers after it has judged the copies and made the cluster's folders. `tessera start` marks the folder of an archiver that the local cluster has never had.

## What remains

A mount point that was marked, or in which an earlier release began a copy, passes for the disk. Empty it.

## Tests

`ArchiveFolder`, and both scripts. The harness of `tests/repros` marks an empty folder before it starts an archiver there.

## A sync of an earlier write

The first fix checked the path only when a batch was synced. An independent test wrote ten orders, put older copies in the folders' place, and synced afterwards. A pass with no batch touched no disk, so all ten syncs succeeded, and a power cut took all ten orders.
Every pass now checks the shard's last file first. That did not close it: a second independent test still lost orders in 3 of 3 runs. A keeper with nothing to send confirms a sync from the archiver's earlier receipt, and asks again only at its next ping, within about 3 s.
It stays open as `sync-after-a-swap-confirms-the-former-folder`. A fix would cost each such sync a round trip to every archiver. The same swap a moment after the sync would lose the same writes, which no check can prevent.
