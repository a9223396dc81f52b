# `restore-undoes-deletes-in-a-healthy-group`

**Found by** an independent test.

**How it showed.** One group lost one segment. The manual's restore brought back all 2,000 items that had been sold since the backup, half of them in a group that had lost nothing.

**Cause.** The backup wrote every key that was absent or lost. The plan's model excused that for keys that are not archived.

**Fix.** While a loss is open, a backup writes only keys that answer "lost", and every deleted key leaves a ghost. Once it has ended, or if it has cost no key, the commands of a recovery write nothing. See [the decision](../only-lost-keys.md).

**Test.** The script, `RestorePlan.*` without that excuse, and `View.KeepsTheSlotOfEachDeletedKeyThatABackupMayYetWrite`.
