# exec-sent-again-loses-watch

**Found by.** An independent test of the gateway.

**How it showed.** An `EXEC` timed out, and was sent again as the manual says. It ran without its watch, and a sword was sold twice.

**Cause.** `EXEC` dropped the watch before it asked the store. An `EXEC` that was refused behind a timeout dropped it too.

**Fix.** An `EXEC` that fails in the store, or whose transaction met `UNAVAILABLE`, leaves the watch for the next attempt. A new `WATCH` or a
transaction on another key drops it, so that a pooled connection can go on to other work.

**Cost.** The next transaction on that key and connection is guarded even if its client did not watch it.

**Test.** `Commands.AnExecThatFailsKeepsItsWatchForTheNextAttempt` and `tests/repros/exec-sent-again-loses-watch.py`, which now takes `UNAVAILABLE`
for `TRYAGAIN` too.
