# `cut-in-an-upgrade-doubles-sold-items`

**Found by** an independent test.

**What did not hold.** After a cold start, a backup's restore "leaves the archived keys alone" (docs/archive.md).

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
