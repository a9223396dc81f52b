# `timed-out-flushdb-removes-later-writes`

**Found by** an independent test of the gateway.

**How it showed.** A `FLUSHDB` outlasted its client's timeout, and went on to delete keys that the client had stored since.

**Cause.** A flush held only other flushes back.

**Fix.** Once its client has closed, a flush holds every key against writes.

**Rejected.** Ending the walk would break the promise that a command which has begun runs to its end, and a job that closes only its sending side looks the same. Sparing the keys that were written since would keep an old value that an `INCR` or `APPEND` had built on.

**Cost.** That gateway's writes wait for the rest of such a flush, or get `UNAVAILABLE`. Redis blocks them too, but for far less time.

**Tests.** `Abandoned.AFlushRemovesNoLaterWrite`, and the script.
