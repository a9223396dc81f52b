# `lapsed-no-backup-undoes-a-refill`

**Found by** a review.

**How it showed.** Only in a unit test: after an `accept-loss --no-backup` that no keeper took up, a shard that the archive had refilled awaited its restore again, so that all its keys answered "lost".

**Cause.** The acceptance cleared `Spec::refill` at once, but ended that loss only where a keeper took it up.

**Fix.** One function clears the refill and settles its loss, in the same edit.

**Cost.** The keys that awaited a backup become absent even if the command lapses. The operator has asked for that, and no later loss is covered.

**Test.** `ColdStart.IsNotUndoneByAnAcceptanceWithNoBackupThatLapses`.
