# `last-releases-backup-keeps-the-archive-out`

**Found by** an independent test.

**What did not hold.** In a new cluster, a backup and then the archive bring back every synced write (docs/archive.md).

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
