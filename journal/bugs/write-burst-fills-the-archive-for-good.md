# `write-burst-fills-the-archive-for-good`

**Found by** an independent test of the system's limits.

**How it showed.** Under 35,000 writes a second, an archiver filled a disk of twice the manual's size. No sync succeeded again, even after the load and a restart. An archiver that had been paused never caught up under that load either.

**Cause.** Changes kept the queue so long that no base was scanned. Only a whole base frees the files before it, and a full disk had no room for one.

**Fix.** A base [gets its share, and the archiver keeps room for one](../a-bases-share.md).

**Tests.** The script, and the stories `ABaseMeetsASteadyLoad` and `ABurstOutlastsAnArchivesRoom`.
