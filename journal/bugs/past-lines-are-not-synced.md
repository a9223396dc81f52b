# `past-lines-are-not-synced`

**Found by** a review of the archive.

**How it showed.** A power cut could take the lines of `past.*`, and one damaged line hid the rest of its hour. `restore --at` then took an earlier line, or refused.

**Cause.** The file was never synced, and its reader stopped at the first bad line.

**Fix.** Each line is synced, and the reader looks for the next sound one. A damaged line so costs one second of the past, and needs no scrub.

**Cost.** One `fdatasync` a second.

**Test.** `ArchiveFiles.KeepTheLinesOfThePastThroughAPowerCutAndBehindADamagedOne`, which was seen to fail before the fix.
