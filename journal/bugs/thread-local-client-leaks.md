# thread-local-client-leaks

**Found by.** An earlier independent test.

**How it showed.** 300 threads, one after another, each with a client in thread storage, grew the process by 602 MiB.

**Cause.** The pool passed on a thread's blocks before that thread's client was destroyed, so the client's blocks were lost.

**Fix.** The pool does that from a `pthread_key` destructor, which runs after those of C++.

**Cost.** None that was measured.

**Test.** `Guest.AClientInThreadStorageGivesItsMemoryBack`. `tests/repros/thread-local-client-leaks.py` fails on `7f6d071` and passes now.
