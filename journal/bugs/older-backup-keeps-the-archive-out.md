# `older-backup-keeps-the-archive-out`

**Found by** an independent test of the archive.

**How it showed.** In a cluster that was created for a restore, a backup from before an added prefix kept 50 of 100 synced values out.

**Cause.** The backup's note of the prefixes was out of date, and the archive's restore kept the keys that it found.

**Fix.** There the archive's restore now replaces all keys of its prefixes, and deletes those that it lacks. No client has seen them, and its client stops once the shards open. A backup with no note was `scan-backup-keeps-the-archive-out`.

**Cost.** One more scan of the new cluster.

**Tests.** The script, also with `--scan`.
