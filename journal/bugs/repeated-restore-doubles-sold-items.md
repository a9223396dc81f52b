# `repeated-restore-doubles-sold-items`

**Found by** an independent test.

**What did not hold.** A backup's restore can be run again (docs/backup.md), and leaves the archived keys alone.

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
