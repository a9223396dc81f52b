# `no-backup-gives-up-the-archive`

**Found by** a review of the operator's tools.

**How it showed.** After a loss, the runbook told an operator with no backup to run `accept-loss --yes --no-backup`. That made synced keys absent, although the archivers had them.

**Cause.** Only `restore` asked whether the archive had had its turn before it ended a loss.

**Fix.** `accept-loss --no-backup` refuses until then, unless it is given `--without-archive`, as `restore --finish` does.

**Cost.** A script that gives up the keys of a cluster with archivers needs that flag.

**Test.** The script, which failed before the fix.
