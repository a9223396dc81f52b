# `put-back-keeps-newer-keys`

**Found by** an independent test of the archive.

**How it showed.** After another prefix had been added, `restore --at` gave a player her gold back and left the sword that she had bought.

**Cause.** The files had only a hash of the prefixes, so after any change the restore could not tell that a key had been archived.

**Fix.** Each base begins with its prefixes, in an entry that older readers skip.

**Cost.** For files of earlier keepers, the restore still leaves such keys and says so.

**Tests.** The script.
