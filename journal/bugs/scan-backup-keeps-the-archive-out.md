# `scan-backup-keeps-the-archive-out`

**Found by** an independent test of the archive.

**How it showed.** In a cluster made with `--for-restore`, a backup that was a scan, or older than the archive, ended the loss. The cluster then served old values of synced keys, and refused the archive's restore.

**Cause.** A backup that named no archive was taken to prove that there was none. A new cluster has no other record of the old one.

**Fix.** There, only the archive's restore or `--without-archive` ends the loss. That also covers `restore --finish` after a backup in parts, which gave up the archived keys unasked.

Noting the prefixes in a scan was rejected, because it does nothing for a backup from before `tessera archive`.

**Cost.** An operator who has no archive must say so.

**Test.** `Archive.FollowsBackupsThatDoNotKnowOfItIntoANewCluster`, which was seen to fail before the fix.

## The same cause elsewhere

An independent test of the operator's tools found six more. Each has a script of its name, which failed for its finder before the fix.

| bug | how it showed | fix |
|---|---|---|
| `last-releases-backup-keeps-the-archive-out`, `finish-gives-up-a-new-clusters-archive` | No backup of 0.4.0 names its archive, and `--finish` knew of none. | The one above. |
| `second-cut-keeps-the-archive-out` | A second loss made the cluster count as an old one. | It is new until it has opened. |
| `old-etcd-keeps-the-archive-out` | An old etcd lacked a prefix, so the backup wrote those keys, and the archive kept them. | If a backup has written archived keys, and no client has seen them, the archive replaces them. |
| `repeated-restore-doubles-sold-items`, `cut-in-an-upgrade-doubles-sold-items` | Once the loss had ended, a backup brought back archived keys that synced trades had deleted. | In a cluster that has had a loss, `--keep-existing` goes on leaving them out. A new cluster that archives nothing yet refuses. |

At first the archive replaced those keys even if the backup was newer, or if an earlier refill had left them to the backup. The same test found that, as `stale-archive-replaces-a-newer-backup` and `archive-deletes-what-a-backup-restored`. A backup's restore now notes its time.
For a while it also left out every prefix that it had noted, even one that was no longer archived, whose keys `--finish` then gave up (`parts-leave-out-a-dropped-prefix`).
With an old etcd, the archive ended the loss although it lacked a listed prefix, which the backup then left out (`old-etcds-prefix-is-in-neither-restore`). Such a loss now stays open.
In a new cluster, the archive ended the loss between two parts of a backup (`archive-ends-a-restore-in-parts`, seen to fail first). A part there now notes that a backup exists, and so needs etcd.

The archive's time is that of its newest shard, and a review asked whether a shard that lags could then replace a newer backup's keys. It can, but only unsynced writes go: the prefix was still archived after the backup, so the archive has every synced one. Going by the oldest shard would lose synced writes of the others.

## Still open

A part of [etcd-from-before-the-archive-keeps-it-out](etcd-from-before-the-archive-keeps-it-out.md).
