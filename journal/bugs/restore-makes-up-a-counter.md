# `restore-makes-up-a-counter`

**Found by** an independent test.

**How it showed.** A counter that was 1,000, then 2,000 and then 500 became -500 after `restore --overwrite`.

**Cause.** Each part was judged as a key of its own, so parts that were newer than the backup stayed.

**Fix.** A restore that overwrites a part deletes those parts of that counter which its source lacks (`backup/counters.cpp`). That takes a scan, and for `--part` a reading of all the files, but only if there are counters.

**Test.** The script.
