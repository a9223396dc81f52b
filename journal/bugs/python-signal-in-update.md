# python-signal-in-update

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** 615 of 1,505 exceptions from a signal handler were swallowed inside `update`. `signal-during-update` is the same bug.

**Cause.** The library called the function through ctypes, which drops an exception that strikes before the callback's `try`, and returns an unset
action.

**Fix.** `update` is a get and a conditional write, so the library never calls Python. Before a refusal is reported, a write that cannot apply asks
whether the request id is spent.

**Cost.** An update takes one more round trip. It also caused `python-update-starves`, which is fixed.

**Test.** `test_a_signal_ends_an_update`. `tests/repros/python-signal-in-update.py` fails on `7f6d071` and passes now.
