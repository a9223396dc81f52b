# `waitaof-takes-a-new-write-for-a-repeat`

**Found by** an independent test of the fix for `waitaof-confirms-a-lost-write`.

**How it showed.** A power cut undid an `INCRBY`. The same caller sent another, and its first `WAITAOF` then confirmed both.

**Cause.** The gateway took the second for a repeat of the first, although nothing had told the caller of the loss.

**Fix.** A write counts as a repeat only after a `WAITAOF` has reported that loss. That costs nothing.

**What remained** is `sync-takes-another-write`.

**Tests.** `Unsynced.TakesNoWriteForARepeatUntilItHasToldOfTheLoss`, and the script.
