# `busy-mgets-time-out`

**Found by** an independent test of the fix for `mset-is-seen-in-part`.

**How it showed.** 500 connections each read the same 100 keys, which others kept raising. A fifth of the `MGET`s timed out.

**Cause.** A snapshot whose keys keep changing locks them, so the readers went one at a time.

**Fix.** A client's snapshots of the same keys stand in a line once one of them has lost a race. The first reads for all that were submitted before its attempt began.

**Cost.** None was measured. Snapshots of different lists of keys still take turns on those that they share. They do not share a reading, since one list's silent shard would then hold up the others.

**Tests.** The story `ACrowdTakesSnapshotsOfBusyKeys`, which was seen to fail without the fix, and the script.
