# `drop-in-a-power-cut-has-no-time`

**Found by** a test of the lead that a cold start accepts the loss before it checks for a dropped archiver. That order loses nothing, because the check comes before any key is written. The script's control shows so.

**How it showed.** After a power cut, an archiver was dropped while only etcd ran. The cold start then loaded the other's old disk, and a synced write was lost.

**Cause.** The drop was noted with the time of a status that had failed, so no copy seemed older than it.

**Fix.** The command then asks the servers for their time, and refuses if none answers.

**Cost.** No archiver or prefix can be dropped while every server is down.

**Test.** The script, which failed before the fix. Only the soak runs it.
