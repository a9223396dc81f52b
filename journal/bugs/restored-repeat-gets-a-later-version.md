# `restored-repeat-gets-a-later-version`

**Found by** an independent test of backups.

**How it showed.** After a restore, the repeat of a save got the version of a later transaction's value, and overwrote that value.

**Cause.** A key's last request id says whether any write has followed it. A client clears that bit when it finishes an intent, and the restore did not.

**Fix.** The restore clears it too, with `note_later_write`.

**Cost.** None.

**Tests.** The script, and `ArchiveCut.AnIntentThatItFinishesIsALaterWriteThanThatOfTheLastRequestId`.
