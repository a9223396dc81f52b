# up-deletes-files

**Found by.** An earlier independent test.

**How it showed.** `tessera up` destroyed six of six files in a folder that had another program's `local.json`.

**Cause.** The file's name alone marked the folder as a cluster's.

**Fix.** The file must hold the settings that `up` writes, and only what the last cluster made is deleted.

**Cost.** None that was measured.

**Test.** `Local.UpDestroysNoFileThatItDidNotMake`. `tests/repros/up-deletes-files.py` fails on `7f6d071` and passes now.
