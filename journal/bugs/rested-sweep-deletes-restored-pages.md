# rested-sweep-deletes-restored-pages

**Found by** an independent test of 0.5.0.

**How it showed.** A program deleted a list and rested for 25 hours, in which the list was restored. Its next calls deleted the restored pages.

**Cause.** Restored pages were spared for a day, and a sweep compared that with the time of each delete, although its reading of the head was older.

**Fix.** A restore [copies the pages to new levels](../restores-copy-pages.md). The restore of a lost key keeps its levels, so a sweep also compares with the time at which it read the head. That covers a `RENAME` beside a slow sweep too.

**Tests.** The script of this name, and the story `ASweepRestsThroughARestore` with the mutant `sweep_judges_by_its_end`.
