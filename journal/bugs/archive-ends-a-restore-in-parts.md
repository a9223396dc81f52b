# `archive-ends-a-restore-in-parts`

**Found by** an independent test.

**What did not hold.** With --for-restore, no key is absent until the restore has finished (docs/backup.md).

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
