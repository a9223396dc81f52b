# `restore-skips-keys-that-had-expired`

**Found by** an independent test of the restore's fixes.

**How it showed.** Keys that had expired a second before a restore stayed absent.

**Cause.** A record that had expired and was not yet reaped counted as having lived during the load.

**Fix.** The load's number holds the time of its start, and an earlier expiry does not count.

**Test.** The script.
