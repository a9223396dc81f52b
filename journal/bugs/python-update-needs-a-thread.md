# python-update-needs-a-thread

**Found by.** An independent test of the fix for `python-update-starves`, which caused it.

**How it showed.** In a process that could start no thread, a contended update raised `RuntimeError`.

**Cause.** The failure to start the thread was passed on.

**Fix.** The update then keeps to conditional writes.

**Cost.** None that was measured.

**Test.** `tests/repros/python-update-needs-a-thread.py`.
