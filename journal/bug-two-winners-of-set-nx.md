# two-winners-of-set-nx

**Found by.** An independent check of a record of requests.

**How it showed.** A gateway read that a key was absent, and stalled past the time of its `SET NX PXAT`. A rival took the key meanwhile, and both got
`OK`. A pipelined `INCR` and `PEXPIREAT` gave two clients the count 1.

**Cause.** The store lets a change that leaves nothing to write take effect at its READ, and so judges expiry by the time before that READ. The
gateway judged it again by a later time, and turned the write into nothing, so no CAS met the rival.

**Fix.** The gateway removes a key only for a time that had passed before it asked the store, or for a duration that is not positive. It hands any
other expiry to the store with the value.

**Cost.** One more reading of the clock for each write.

**Test.** `Cell.LeavesAnExpiryThatPassedAfterTheReadToTheStore` and `tests/repros/two-winners-of-set-nx.py`.
