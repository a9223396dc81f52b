# `old-etcds-prefix-is-in-neither-restore`

**Found by** an independent test.

**What did not hold.** After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
