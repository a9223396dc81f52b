# `repeated-overwrite-undoes-synced-writes`

**Found by** an independent test of the operator's tools.

**How it showed.** A backup's restore with `--overwrite` was interrupted in its last wait, and run again as the manual says. That replaced synced keys.

**Cause.** The loss had ended meanwhile, so the repeat looked like a deliberate rollback.

**Fix.** That wait is noted in etcd until it has ended. A repeat with the same backup leaves out what the first run did.

**Cost.** After a loss, a whole `--overwrite` in a cluster with archivers reads etcd, if its configuration names one.

**Test.** The script, which failed for its finder before the fix.
