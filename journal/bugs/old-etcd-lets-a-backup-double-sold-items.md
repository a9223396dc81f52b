# `old-etcd-lets-a-backup-double-sold-items`

**Found by** an independent test of the operator's tools.

**How it showed.** etcd was older than the archive, whose restore so ended the loss. The backup then brought 50 sold swords back.

**Cause.** That etcd knew of no backup.

**Fix.** That of [backup-in-an-etcd-outage-is-forgotten](backup-in-an-etcd-outage-is-forgotten.md).

**Cost.** None beyond that.

**Test.** The script, which failed for its finder before the fix.
