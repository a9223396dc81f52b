# `shared-archiver-never-starts-cold`

**Found by** an independent test of the archive.

**How it showed.** An archiver of two clusters did not load the one that had lost power while the other served.

**Cause.** It looked at its cluster only when it had drawn no line for 2 s, and counted the lines of all clusters.

**Fix.** It counts those of its own.

**Cost.** None.

**Tests.** The script.
