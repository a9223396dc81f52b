# `restore-takes-an-old-copy-unasked`

**Found by** an independent test. It is **open**.

**How it showed.** With the archivers down, a restore took last night's copies of their folders, and lacked 50 of 100 synced orders.

**Cause.** With every index gone, only a running archiver can tell its folder from a copy of the same stream.

**Fix.** Demanding `--allow-older` unless a listed archiver answers was built, and passed the script. But it refused eight scripts that restore from the true folders, as the manual allows. That flag also turns off the checks for a missing or damaged copy, so every restore from folders would have lost those. It was undone. A fix needs a record, outside the folders, of how far the archive has come.

**Test.** The bug's script, which is expected to fail.
