# python-exit-aborts

**Found by.** An independent test of the bindings.

**How it showed.** 22 of 60 programs aborted at exit while a daemon thread was in `update`.

**Cause.** CPython ends such a thread with `pthread_exit` when it next wants the interpreter's lock. In a callback, that unwinds through the library.

**Fix.** `update` is a get and a conditional write, so the library never calls Python. Before a refusal is reported, a write that cannot apply asks
whether the request id is spent.

**Cost.** See `python-signal-in-update`.

**Test.** `tests/repros/python-exit-aborts.py` fails on `7f6d071` and passes now.
