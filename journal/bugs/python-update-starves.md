# python-update-starves

**Found by.** A review of the fix for `python-signal-in-update`, which caused it, and an independent test of the bindings.

**How it showed.** Beside four clients that incremented a key, three of three Python updates of it reached their deadline. On `7f6d071` none did.

**Cause.** The update had become a get and a conditional write, which holds no claim while the function runs.

**Fix.** After three conflicts it makes a real update request, which waits in line. The library then calls Python, so that is done on another thread,
which runs no signal handlers, and for which an `atexit` function waits. Each item is passed to the caller's thread, where the function runs.

**What failed.** The first version used `ThreadPoolExecutor`, which caused `python-signal-hangs-exit`.

**Cost.** Such an update starts a thread. If it cannot, it keeps to conditional writes.

**Test.** `test_an_update_that_keeps_losing_waits_in_line`, and `tests/repros/python-update-starves.py`.
