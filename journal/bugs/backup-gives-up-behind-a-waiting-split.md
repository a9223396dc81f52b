# `backup-gives-up-behind-a-waiting-split`

**Found by** an independent test of backups.

**How it showed.** With `--silence-ms 3000`, a backup during a split gave up and blamed an unreadable key.

**Cause.** A keeper holds a backup back for up to 13 silences, so that a split gets its turn. That was longer than the backup's patience of 30 s.

**Fix.** A backup that hears from every keeper allows for that wait too. At first it still gave up when the split then broke its connection for a moment, so a keeper's silence now counts from when it was last heard.

**Cost.** By default, a backup that is stuck on an unreadable key gives up after 35 s in place of 30.

**Tests.** The script, and `second-backup-waits-for-a-split`, which CI runs. That one was seen to fail without either part of the fix.
