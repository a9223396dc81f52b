# `backup-in-an-etcd-outage-is-forgotten`

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster's first backup was taken while etcd was down, and the keepers restarted before etcd did. A later cold start made the backed-up keys absent.

**Cause.** Until etcd had the note, only the keepers' memory had it.

**Fix.** Keepers also tell the archivers, which a cold start needs in any case, and each syncs a file `backed-up`. The word goes in a field that archivers of 0.4.0 ignore. A keeper that takes over and finds a backup's doorbell on the home tells both again, which also puts backups of 0.4.0 on record.

Failing a backup until etcd has the note was rejected: an outage is when an operator most wants one, and an old copy of etcd would still forget it.

**Cost.** One sync in each archiver's life. The backup is still forgotten if etcd and every archiver are out from then until the power fails.

**Test.** The script, which was an expected failure before, and `cut-in-an-etcd-outage-forgets-a-backup`.
