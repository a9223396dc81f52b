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
The script `sync-after-a-swap-confirms-the-former-folder` showed that. With `--in-place`, which writes the old files over the live ones, new writes were confirmed too, since no inode had changed.

The rule is now that a sync rests on a look at the files which was taken after the sync began. It has three parts, each with a mutant that the story `AnOlderCopyIsWrittenOverAnArchiversFiles` catches.

| part | why |
|---|---|
| The keeper counts a pass only once the archiver has answered a message that was sent after it (`Feed::saved_pass`). | An earlier receipt says nothing of the files now. While clients sync, each pass sends a message. Otherwise the four a second are enough. |
| For each message, the archiver reads the last batch's checksum and last byte back from each file that the stream needs. | Files only grow, so an older copy lacks them. It looks again after a write, because a file that is cut just ahead of it gets a hole and a sound end. |
| It also reads its last line's checksum. | A copy that is older than the stream leaves the stream's files alone, but its line names the former stream. |

| option for an overwritten file | result |
|---|---|
| Compare its size and its time of change. | A flipped bit or a `touch` would stop the archiver, and a hole has the right size. |
| Refuse until a restart, as for a replaced folder. | A file whose end is damaged would be refused after the restart too, and nothing could replace it. |
| Write the last line again. | Beside old files, that makes a copy which could be restored into one that cannot. |
| **End the stream, and forget the line.** | Chosen. The keeper sends a new base, and no shard's sync counts until a new line is drawn. There is no former folder for an operator to look at. |

A sync of a shard with nothing to send now takes a round trip to each archiver. The same swap a moment after a sync still loses its writes until the new base is whole, which no check can prevent.
