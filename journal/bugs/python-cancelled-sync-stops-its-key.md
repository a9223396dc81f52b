# `python-cancelled-sync-stops-its-key`

**Found by** an independent test of the fix for `python-interrupted-commit-lands-late`, which caused it.

**How it showed.** After a sync was cancelled or interrupted, requests on its key waited for that sync's timeout.

**Cause.** A sync counted as a write.

**Fix.** Nothing waits for an abandoned sync.

**Cost.** None.

**Tests.** `test_an_abandoned_sync_holds_up_nothing`, which was seen to fail before the fix, and the script.
