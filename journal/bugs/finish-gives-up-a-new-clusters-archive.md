# `finish-gives-up-a-new-clusters-archive`

**Found by** an independent test.

**What did not hold.** `restore --finish` gives up no archived keys without `--without-archive` (CHANGELOG.md, "Upgrading").

[scan-backup-keeps-the-archive-out](scan-backup-keeps-the-archive-out.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
