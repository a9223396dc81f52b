# old-loss-is-taken-up-again

**Found by.** An independent test of the operator's tools.

**How it showed.** A second power cut came within 30 s of an `accept-loss` and a restore, and etcd returned as an older copy. Shards gave up their
indexes with no command, and their keys were absent.

**Cause.** A keeper that had kept running remembered the later spec with its accepted losses, and offered them to the old views, which had yet to take
them up.

**Fix.** A keeper offers no loss while etcd is known to have gone back. No command can accept one then either.

**Cost.** None.

**Test.** The script.
