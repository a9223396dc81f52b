# `deleted-key-is-lost-after-a-refill`

**Found by** an independent test.

**What did not hold.** Once the archive has been restored, its keys serve while the others await a backup (docs/archive.md).

[between-a-refill-and-its-backup](between-a-refill-and-its-backup.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.
