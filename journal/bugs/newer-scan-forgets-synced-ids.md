# `newer-scan-forgets-synced-ids`

**Found by** an independent test of the operator's tools.

**How it showed.** In a new cluster, a scan was restored and then an older archive. A synced purchase applied again.

**Cause.** The scan's keys stayed, and a scan has no request ids.

**Fix.** The archive adds its ids to the keys that it leaves to the backup.

**Cost.** One write for each such key that lacks an id.

**Test.** The script, which failed for its finder before the fix.
