# half-closed-flush

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** A client that closed its sending side got a quarter of its `FLUSHALL`.

**Cause.** A walk took the end of the input for a client that had gone, and stopped after the timeout.

**Fix.** A flush always runs to its end. Walks that only read stop when the connection is broken, and not when its input ends.

**Cost.** None.

**Test.** `Closing.ACommandRunsToItsEndAfterTheClientHasClosedItsSide` and `tests/repros/half-closed-flush.py`.
