# `old-etcd-keeps-the-archive-out`

**Found by** an independent test.

**What did not hold.** After a loss, a backup and the archive restore every synced write, in either order (docs/archive.md).

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
