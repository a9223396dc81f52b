# `dropped-prefixs-ids-make-lost-keys-absent`

**Found by** an independent test of the restore's fixes.

**How it showed.** A prefix was dropped before a power cut. After the archive's restore, a key of that prefix was absent instead of lost. A game created it anew, which kept the backup's value out.

**Cause.** The fix of `newer-scan-forgets-synced-ids` wrote the archive's request ids to every key that was left to a backup, even before the backup's restore.

**Fix.** The archive adds those ids only if a newer backup's restore has finished.

**Cost.** A newer scan's keys get no ids if the archive is restored before the scan, or before the `--finish` of its parts.

**Test.** The script, which failed for its finder before the fix.
