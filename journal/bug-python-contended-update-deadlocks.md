# python-contended-update-deadlocks

**Found by.** An independent test of Python's `update`.

**How it showed.** An update whose function waits for another thread's call on the same client hangs for ever, once it has met three conflicts.
`7f6d071` hangs too.

**Cause.** While an update waits in line, its function runs under the lock by which threads take turns.

**Fix.** None yet. It was found too late to try one.

**Cost.** None.

**Test.** `tests/repros/python-contended-update-deadlocks.py`, which is expected to fail.
