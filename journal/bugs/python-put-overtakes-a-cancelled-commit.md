# `python-put-overtakes-a-cancelled-commit`

**Found by** an independent test of the fix for `python-interrupted-commit-lands-late`.

**How it showed.** A game cancelled a commit's task and at once put one of its keys. The commit landed last.

**Cause.** The client heard of the cancellation only when that task next ran.

**Fix.** The future on which the task waits reports it as it is cancelled.

**Cost.** A cancellation that asyncio passes on only later, as from a task that is inside `wait_for` in Python 3.11, counts from then.

**Tests.** `test_a_cancelled_commit_precedes_the_next_write`, which was seen to fail before the fix, and the script.
