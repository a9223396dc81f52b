# stalled-burst-applies-twice

**Found by.** An independent test of the fix for [stalled-client-applies-twice](stalled-client-applies-twice.md), which left this hole.

**How it showed.** ioredis made a burst of 20 `INCR`s late in a stall. They applied twice in 11 of 12 games.

**Cause.** The last reply was withheld with `TCP_CORK`. While earlier replies are unacknowledged, the kernel's probe for a lost tail sends corked bytes.

**Fix.** The gateway keeps the last byte itself.

**Cost.** None beyond that of withholding.

**Test.** `tests/repros/stalled-burst-applies-twice.py`.
