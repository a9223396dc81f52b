# `second-restore-in-parts-undoes-deletes`

**Found by** an independent test of the restore's fixes.

**How it showed.** At a second restore of one backup in parts, keys that were deleted between the parts came back.

**Cause.** The record still had the first restore's parts as done, so the first part closed the load.

**Fix.** Closing a load clears the record.

**Test.** The script.
