# `second-refill-doubles-sold-items`

**Found by** an independent test.

**What did not hold.** A restore from the archive writes only lost keys, "so no deleted key comes back" (docs/archive.md).

[between-a-refill-and-its-backup](between-a-refill-and-its-backup.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
