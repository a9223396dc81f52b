# `restore-loses-a-moved-item`

**Found by** an independent test of the restore's fixes.

**How it showed.** About 1,030 of 2,000 swords that had moved to a new key had no owner after a partial loss, and the restore asked for no flag.

**Cause.** It looked only for lost keys in the backup. The new keys were not there, and the old ones rightly stayed deleted.

**Fix.** Any damaged shard that has had a transaction needs `--allow-torn`, and the list includes the backup's keys that have been deleted.

**Test.** The script.
