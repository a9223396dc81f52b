# python-writing-update-starves

**Found by.** An independent test of the fix for `python-contended-update-deadlocks`, which caused it.

**How it showed.** On a busy key, 0 of 3 updates ended if their function wrote through the client, or took 0.15 s while other threads used it.

**Cause.** The update gives up its place in line when its connection is needed.

**Fix.** The second case is fixed: the update now allows its function 0.1 s more than twice its longest earlier run. The first is open. The write
could go through a second connection, as it once did, but it would then have no order with the client's unknown writes, and a wrong answer is worse
than a refusal. A real fix needs an update that can wait for its function without blocking the client.

**Cost.** None.

**Test.** `tests/repros/python-writing-update-starves.py`, which is expected to fail.
