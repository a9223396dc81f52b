# `backup-in-an-etcd-outage-is-forgotten`

**It is open.** An independent test of the operator's tools found it.

**How it shows.** A cluster's first backup is taken while etcd is down, and the keepers restart before etcd does. A later cold start makes the backed-up keys absent, where they should answer "lost" until they are restored.

**Cause.** Until etcd has the note, only the keepers' memory has it.

**A fix to try.** A backup's doorbell stays on the home, so `Streamer::take_over` could note the backup again. That would also put backups of 0.4.0 on record, and so changes a power cut in an upgrade, which must be tested with it.

**Test.** The script, which is expected to fail.
