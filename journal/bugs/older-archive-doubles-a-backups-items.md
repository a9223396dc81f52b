# `older-archive-doubles-a-backups-items`

**Found by** an independent test of the operator's tools.

**How it showed.** In a new cluster, a backup was restored and then an older archive. All 50 swords that had been sold in between had two owners.

**Cause.** The older archive replaced nothing, but still wrote each key that the backup lacked.

**Fix.** Where both have a prefix, the newer one says which keys exist. An older archive writes only what the backup has left out.

**Cost.** If the newer backup is a scan, no request id comes back.

**Test.** The script, which was seen to fail before the fix.
