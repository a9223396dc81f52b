# `put-back-after-a-gap-is-too-old`

**Found by** an independent test of the archive.

**How it showed.** For times just after one archiver had reconnected, `restore --at` gave values as old as its outage, although the other was named and current.

**Cause.** Lines were ranked and their age was judged by the top, but a cut ends at the ceiling. After a gap those are far apart.

**Fix.** The age goes by the ceiling, and the restore takes the latest ceiling of all copies.

**Cost.** None.

**Tests.** The script, and `ArchiveFiles.DoNotPassForTheTimeOfTheFirstPassAfterAnOutage`.
