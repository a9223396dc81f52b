# `restarted-archiver-trusts-an-unsynced-line`

**Found by** a review of the archive.

**How it showed.** In the simulator, an archiver that had died between a line's write and its sync took that line up at its restart, and a power cut then left the one before.

**Cause.** It read the line from the page cache, and confirmed syncs by it.

**Fix.** It writes and syncs the line again before it uses it.

**Cost.** One sync at each start.

**Tests.** The story `AnArchiverDiesBeforeItSyncsALine`, with the mutant `unsynced_line_counts`.
