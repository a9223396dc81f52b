# `up-forgets-a-further-archiver`

**Found by** an independent test of the operator's tools.

**How it showed.** A third archiver was started and listed. The next `tessera up` served an old value of a key that had been synced to it.

**Cause.** It read only the two folders that it had made.

**Fix.** It reads every archiver's.

**Cost.** None.

**Test.** The script, which failed for its finder before the fix.
