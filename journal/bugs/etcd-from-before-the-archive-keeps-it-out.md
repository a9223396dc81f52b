# `etcd-from-before-the-archive-keeps-it-out`

**It is open** for the case that no archiver runs. An independent test found it.

**How it shows.** etcd and the backup are both older than the archive. After a power cut the backup's restore ends the loss, and the archive's then needs `--overwrite`.

**Cause.** Only the archivers' disks know of the archive.

**What is fixed.** [An archiver that runs now speaks up](old-etcd-hides-running-archivers.md).

**Why the rest stays.** With no archiver running, the restore reads the same etcd, the same file and the same empty servers as in a cluster that lost power just after its backup, and never had an archive. Every release has promised that the restore opens that cluster. No rule can do both.
The only way out is to keep every cluster shut after a power cut until its operator has passed `--without-archive`. That would break the documented recovery of all who have no archive.

**Test.** The script, which is expected to fail.
