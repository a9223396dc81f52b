# `etcd-from-before-the-archive-keeps-it-out`

**Found by** an independent test.

**How it shows.** etcd and the backup are both older than the archive. After a power cut the backup's restore ends the loss, and the archive's then needs `--overwrite`.

**Cause.** Only the archivers' disks know of the archive.

**A first fix** had [a running archiver speak up](old-etcd-hides-running-archivers.md).

**Why the rest stayed for a release.** With no archiver running, the restore reads the same etcd, the same file and the same empty servers as in a cluster that lost power just after its backup, and never had an archive. Every release has promised that the restore opens that cluster. No rule can do both.
The only way out is to keep every cluster shut after a power cut until its operator has passed `--without-archive`. That would break the documented recovery of all who have no archive.

**Fix.** That price has now been paid: see [One restore](../one-restore.md).

**Test.** The script, which runs in CI.
