# `restore-under-load-undoes-deletes`

**Found by** an independent test.

**How it showed.** A `restore --keep-existing` was interrupted and run again. Every item that an application had sold in between came back.

**Cause.** Nothing told a key that had been deleted from one that was still to be loaded.

**Fix.** Until the restore has ended, deletes leave ghosts that it passes over. See [the decision](../open-loads.md).

**Test.** The script, the story `KeysAreDeletedWhileARestoreRests`, and `RestorePlan.OpensALoadUnlessItOverwritesOrChoosesKeys`.
