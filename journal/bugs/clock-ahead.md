# `clock-ahead` and `expired-with-no-keeper`

**Found by** a public report of another system's bug, and an earlier independent test.

**How it showed.** One machine whose clock was ahead deleted live keys, took a lock, applied a request id twice and made a backup that lacked keys. And with no keeper and full logs, 1,524 of 2,000 gets of expired keys failed.

**Cause.** Whoever met a key judged its expiry by its own wall clock, and had to delete it before it could answer "absent".

**Fix.** Time is the median of the servers' clocks, and an expiry is made final by a word on the shard's copies, which needs no room in the log. [Cluster time](../cluster-time.md) has the options, and [a later bug](fast-clock-expires-live-keys.md) changed how the clocks are read.

**Cost.** A request for a key that expires also reads that word.

**Tests.** The stories `OneClockIsWrong`, `AnExpiredKeyStaysAbsent` and `KeysExpireWithNoRoomInTheLog`, and both scripts.
