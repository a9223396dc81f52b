# python-interrupted-update-lands-late

**Found by.** An independent test of the fix for `python-update-starves`, which caused it.

**How it showed.** A contended update that a signal had ended took effect after the same client's next write of the key had been answered.

**Cause.** The update waited in line on a connection of its own, and the library keeps the order of writes only within one.

**Fix.** Its thread uses the caller's connection, and holds it until the request has ended.

**Cost.** After such a signal, the client's next call can wait for up to the update's timeout.

**Test.** `tests/repros/python-interrupted-update-lands-late.py`.
