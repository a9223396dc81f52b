# `cold-start-takes-the-shorter-copy`

**Found by** an independent test of the archive.

**How it showed.** One disk lost its last moments, and the cold start preferred it to the whole one.

**Cause.** Without transactions a line is drawn once a second, so the disk with fewer batches can have the later line.

**Fix.** It is that of [`restore-in-an-outage-takes-the-older-copy`](restore-in-an-outage-takes-the-older-copy.md).

**Cost.** Nothing more.

**Tests.** The story `AnArchiveLosesItsLastMoments`.
