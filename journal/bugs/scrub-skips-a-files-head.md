# `scrub-skips-a-files-head`

**Found by** an independent test of the archive.

**How it showed.** A flipped bit in the head of an idle file passed every scrub, and a restore then refused that copy.

**Cause.** The scrub used the head in the archiver's memory.

**Fix.** It reads the one on disk, and writes it again from memory if that is damaged. The two latest lines need no scrub, since they are written every second. A damaged `past.*` file is still not reported, and makes `restore --at` go by an earlier line or refuse.

**Cost.** None.

**Tests.** The script.
