# io-thread-blocks-the-tick

**Found by.** An earlier independent test.

**How it showed.** `submit` and `poll` waited up to 200 ms.

**Cause.** One mutex guarded the whole store, and the I/O thread held it while it ran update functions.

**Fix.** The two threads only exchange lists of tickets.

**Cost.** With `io_thread`, each value is copied once more.

**Test.** `Guest.NoCallWaitsForAnUpdateFunctionOnTheIoThread`. `tests/repros/io-thread-blocks-the-tick.py` fails on `7f6d071` and passes now.
