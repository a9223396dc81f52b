# `second-cut-keeps-the-archive-out`

**Found by** an independent test.

**What did not hold.** A backup leaves the archived keys to the archive (docs/archive.md, "After a loss").

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
