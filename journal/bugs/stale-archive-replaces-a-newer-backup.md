# `stale-archive-replaces-a-newer-backup`

**Found by** an independent test.

**What did not hold.** After a loss, a backup brings back the keys that are not archived (docs/archive.md, "After a loss").

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
