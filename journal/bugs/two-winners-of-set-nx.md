# two-winners-of-set-nx

**Found by.** An independent check of a record of requests.

**How it showed.** A gateway read that a key was absent, and stalled past the time of its `SET NX PXAT`. A rival took the key meanwhile, and both got
`OK`. A pipelined `INCR` and `PEXPIREAT` gave two clients the count 1.

**Cause.** The store lets a change that leaves nothing to write take effect at its READ, and so judges expiry by the time before that READ. The
gateway judged it again by a later time, and turned the write into nothing, so no CAS met the rival.

**Fix.** The gateway hands every expiry to the store with the value. Only a time or a duration that is not positive removes the key. Within a `MULTI`, later
commands miss the key only if its time had passed before the store was asked.

**Cost.** One more reading of the clock for each write.

**Test.** `Cell.LeavesAnExpiryThatHasPassedToTheStore` and `tests/repros/two-winners-of-set-nx.py`.
