# close-after-fork

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** Five of five forked children hung in `close()`.

**Cause.** `close` took the client's lock, which was held by a thread that the child does not have.

**Fix.** In a child, `close` returns before it takes the lock.

**Cost.** None that was measured.

**Test.** `tests/repros/close-after-fork.py` fails on `7f6d071` and passes now.
