# `archive-first-makes-backed-up-keys-absent`

**Found by** a review.

**How it showed.** In a cluster made with `--for-restore`, an archive that was restored first ended the loss. The other keys were absent, and the backup's restore was refused.

**Cause.** A new etcd knew of no backup.

**Fix.** That of [backup-in-an-etcd-outage-is-forgotten](backup-in-an-etcd-outage-is-forgotten.md). The archive's restore carries the note into the new cluster.

**Cost.** An operator who wants no backup restored there needs `restore --finish`.

**Test.** The script, which was seen to fail before the fix.
