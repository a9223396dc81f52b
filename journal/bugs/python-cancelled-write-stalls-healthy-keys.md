# `python-cancelled-write-stalls-healthy-keys`

**Found by** an independent test of the fix for `python-interrupted-commit-lands-late`, which caused it.

**How it showed.** A request behind a cancelled write of a silent shard held up those behind any other cancelled write.

**Cause.** They all waited in one queue.

**Fix.** Each cancelled write has a queue of its own.

**Cost.** None.

**Tests.** `test_a_cancelled_write_holds_up_only_its_own_keys`, which was seen to fail before the fix, and the script.
