# `early-restore-keeps-the-archive-out`

**Found by** an independent test of the archive.

**How it showed.** A backup's restore began before the loss was accepted. It wrote old values of archived keys, which the archive's restore then kept: 100 of 100 synced keys were old.

**Cause.** The restore decided what to leave out once, when there was no loss, and its writes then landed in the emptied shards.

**Fix.** A restore's client stays out of any shard that takes up a later loss than it began with. A restore also waits for the first views of a cluster that was created for it.

**Cost.** Such a restore fails, and must be run again, as before.

**Tests.** The script, also with `--create`.
