# `scrub-misses-a-removed-file`

**Found by** an independent test of the archive.

**How it showed.** An idle shard's file was removed, and no scrub said so.

**Cause.** The archiver keeps its files open, and looked for their names only when it synced one.

**Fix.** The scrub looks too, and reports the file as damaged. Syncs then wait until the archiver has been restarted, as they did for a busy shard.

**Cost.** None.

**Tests.** The script, and `ArchiveFiles.ThatWereRemovedFailTheirScrub`.
