# `restore-repeats-a-lease-token`

**Found by** reading, and then shown by a test of the planner.

**How it showed.** A restore with `--overwrite` replaced or deleted a lease's key just after a new holder had taken it. The next holder could get the same token.

**Cause.** A key keeps its last token among its request ids, because a write can follow a token sooner than clocks can tell. A restore replaces those ids with the backup's.

**Fix.** A restore keeps the key's last token, and leaves out the backup's older one. If the backup's ids fill the key, they go first, since each stands for a purchase.

An accepted loss has no token left to keep. But it takes an operator's command and a restore, so far more time has passed than agreeing clocks can differ.

**Cost.** None.

**Test.** `Plan.ALeasesTokenRisesAcrossARestoreWhileTheTimeStandsStill`, which failed before the fix.
