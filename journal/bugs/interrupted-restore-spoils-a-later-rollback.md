# `interrupted-restore-spoils-a-later-rollback`

**Found by** an independent test of the restore's fixes.

**How it showed.** A backup's restore with `--keep-existing` was interrupted in its last wait, and run again. A later rollback with `--overwrite` left the archived keys out.

**Cause.** The note from the fix of `repeated-overwrite-undoes-synced-writes` stayed in etcd, so the rollback passed for the repeat.

**Fix.** A restore with `--keep-existing` or `--finish` writes no such note, because its repeat replaces nothing.

**Cost.** There is none. If any other restore is interrupted there, the next `--overwrite` of that backup still counts as its repeat, and says that it has left the archived keys out.

**Test.** The script, which failed for its finder before the fix.
