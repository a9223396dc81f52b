# `function-stores-an-expired-key`

**Found by** an independent test of the libraries.

**How it showed.** A transaction's function paid for a boost of 400 ms while a standby stalled. The gold was paid, and the boost never existed.

**Cause.** The fix for [`slow-commit-stores-an-expired-key`](slow-commit-stores-an-expired-key.md) knew only the lives of steps. A function gives a time of expiry, which it counts from the time that it is shown.

**Fix.** An expiry that a function changes to a time ahead counts as a life from that time. The function runs again if a quarter of it has gone before the commit, at most twice.
An `update` needs no such rule, by reading: its function runs behind the claim, where a put's life begins too.

**Cost.** A function that sets an expiry very close ahead may run three times.

**Tests.** The story `AFunctionsCommitIsHeldUpForLongerThanItsLife`, and the script.
