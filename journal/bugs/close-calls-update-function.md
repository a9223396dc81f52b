# close-calls-update-function

**Found by.** An independent test of the clients.

**How it showed.** 3 of 4 calls of `tessera_close` ran the function of an update that they abandoned, whose context the game may have freed.

**Cause.** Closing ran the timers, to send its goodbye. An overdue one read the replies, and planned the write.

**Fix.** A client with an update in flight closes without running anything.

**Cost.** A keeper has to cut such a client's chunks, as after a crash.

**Test.** `Guest.ClosingCallsNoUpdateFunction` and `tests/repros/close-calls-update-function.py`.
