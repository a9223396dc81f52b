# `scrub-never-reads-the-disk`

**Found by** an independent test of the archive.

**How it showed.** A byte that changed below the file system passed five scrubs.

**Cause.** The scrub read the page cache.

**Fix.** It first drops the file from the cache, with `posix_fadvise`. It does not sync, because that could take the report of a failed write away from the writer.

**Cost.** A scrub now uses the disk, at its pace of 200 MB/s.

**Tests.** The script, which needs a loop device. `ArchiveFiles.AreScrubbedAsTheMediumHasThem` has a disk whose cache differs from its medium, and was seen to fail without the fix.
