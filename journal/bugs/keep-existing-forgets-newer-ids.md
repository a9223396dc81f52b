# `keep-existing-forgets-newer-ids`

**Found by** an independent test of backups.

**How it showed.** After `restore --keep-existing`, 50 of 50 repeated orders applied again, on keys that were absent both then and in the backup.

**Cause.** A restore's write replaced the key's request ids with the file's, even if it changed nothing else.

**Fix.** In that case it adds the file's ids, as far as there is room.

**Cost.** None.

**Tests.** The script.
