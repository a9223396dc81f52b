# python-signal-hangs-exit

**Found by.** An independent test of the first fix for `python-update-starves`, which caused it.

**How it showed.** Five of six programs whose contended updates had been ended by an alarm's exception never exited.

**Cause.** `ThreadPoolExecutor.submit` and `Future` take locks in Python code. An exception there left one held, the executor's thread waited for it,
and the interpreter waited for that thread.

**Fix.** The caller's thread uses only `_thread.start_new_thread` and `SimpleQueue`, which are written in C.

**Cost.** None that was measured.

**Test.** `tests/repros/python-signal-hangs-exit.py`.
