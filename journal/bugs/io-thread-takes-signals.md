# io-thread-takes-signals

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** The game died of a SIGTERM that it had blocked in order to save first.

**Cause.** The library's thread was started with the signal unblocked.

**Fix.** Its threads start with every signal blocked but their own faults (`src/net/guest.cpp`).

**Cost.** None that was measured.

**Test.** `Guest.TheIoThreadTakesNoSignal`. `tests/repros/io-thread-takes-signals.py` fails on `7f6d071` and passes now.
