# python-nested-update-starves

**Found by.** An independent test of the fix for `python-writing-update-starves`, of which it is the rest. It is open.

**How it showed.** 0 of 3 updates of a busy key were applied if their function updated a second busy key. They were refused, and no answer was wrong.

**Cause.** The inner update waits in line on the usual connection, so the outer one gives up its place.

**Fix.** None was tried. The inner one could wait on the spare connection. But its own function would then have none to read through, and after a
signal the next get would not wait for it.

**Cost.** None.

**Test.** `tests/repros/python-nested-update-starves.py`, which is expected to fail.
