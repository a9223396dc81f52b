# cancelled-worker-never-ends

**Found by.** An independent test of the fix for `cancelled-thread-aborts-host`, which caused it.

**How it showed.** A worker that waited only in the library never acted on `pthread_cancel`, so `pthread_join` hung. `7f6d071` ended it.

**Cause.** No call was a cancellation point.

**Fix.** A submit or a poll begins with `pthread_testcancel`, unless an update is in flight, whose function may need the thread's stack.

**Cost.** A thread that always has an update in flight is not cancelled in the library.

**Test.** `tests/repros/cancelled-worker-never-ends.py`.
