# `failed-part-spoils-the-earlier-backup`

**Found by** an independent test.

**How it showed.** Two parts each replaced their file of the nightly backup, and one's disk failed. Neither backup could then be restored.

**Cause.** Each part replaces its file alone.

**Fix.** `--overwrite` is refused with `--part`, as it was for a folder.

**Test.** The script.
