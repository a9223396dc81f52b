# `cut-in-an-etcd-outage-forgets-a-backup`

**Found by** a review.

**How it showed.** The first backup was taken while etcd was down, and the power failed before it was back. The cold start made the backed-up keys absent.

**Cause.** Only etcd kept the note of a backup.

**Fix.** That of [backup-in-an-etcd-outage-is-forgotten](backup-in-an-etcd-outage-is-forgotten.md).

**Cost.** None beyond that.

**Test.** The script, which was seen to fail before the fix.
