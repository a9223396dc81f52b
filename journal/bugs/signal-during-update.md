# signal-during-update

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** Of 9,554 updates that met a signal, 4,756 lost both the exception and the write.

**Cause.** See `python-signal-in-update`.

**Fix.** `update` is a get and a conditional write, so the library never calls Python. Before a refusal is reported, a write that cannot apply asks
whether the request id is spent.

**Cost.** See `python-signal-in-update`.

**Test.** `test_a_signal_ends_an_update`. `tests/repros/signal-during-update.py` fails on `7f6d071` and passes now.
