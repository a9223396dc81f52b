# `scan-backup-keeps-the-archive-out`

**Found by** an independent test of the archive.

**How it showed.** In a cluster made with `--for-restore`, a backup that was a scan, or older than the archive, ended the loss. The cluster then served old values of synced keys, and refused the archive's restore.

**Cause.** A backup that named no archive was taken to prove that there was none. A new cluster has no other record of the old one.

**Fix.** There, only the archive's restore or `--without-archive` ends the loss. That also covers `restore --finish` after a backup in parts, which gave up the archived keys unasked.

Noting the prefixes in a scan was rejected, because it does nothing for a backup from before `tessera archive`.

**Cost.** An operator who has no archive must say so.

**Test.** `Archive.FollowsBackupsThatDoNotKnowOfItIntoANewCluster`, which was seen to fail before the fix.
