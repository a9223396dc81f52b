# `new-prefix-is-in-neither-restore`

**Found by** an independent test of the archive.

**How it showed.** The power failed before the archivers had a new prefix. The backup's restore left those keys to the archive, whose restore ended the loss, and 50 of 50 backed-up keys were absent.

**Cause.** Nothing compared what the archive had with what had been left to it.

**Fix.** The loss ends only if the prefixes of the archive's bases cover those that the backup's restore has left out. Otherwise the rest stay lost, and a second restore of the backup brings just them.

**Cost.** None beyond that of [`cold-start-makes-backed-up-keys-absent`](cold-start-makes-backed-up-keys-absent.md).

**Tests.** The script.
