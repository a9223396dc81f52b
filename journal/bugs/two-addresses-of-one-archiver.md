# `two-addresses-of-one-archiver`

**Found by** an independent test of the archive.

**How it showed.** `tessera archive` stored two addresses of one archiver. Syncs then failed, and the keepers sent the keys again without end.

**Cause.** Only the addresses' text was compared, and each stream ended the other.

**Fix.** An archiver tells a reader a random number of its process, and the command refuses two addresses with the same one.

**Cost.** The command waits up to 10 s for each silent archiver when the list changes. It cannot recognize one that is down, or of an earlier release.

**Tests.** The script.
