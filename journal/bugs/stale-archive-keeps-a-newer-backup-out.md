# `stale-archive-keeps-a-newer-backup-out`

**Found by** an independent test of the operator's tools.

**How it showed.** A prefix was dropped while the archivers were out. Restored first, the archive wrote its old keys of that prefix, and the newer backup then left them out.

**Cause.** A refill claimed every prefix of its files.

**Fix.** `tessera archive` notes when it drops a prefix. Files from before then give only the listed prefixes, if there is a backup. The spec alone cannot decide, because an old etcd lacks prefixes too. `cli/restore_share.cpp` now has all such choices.

**Cost.** None. A new cluster has no such note, so there the backup must come first.

**Test.** The script, which failed for its finder before the fix.
