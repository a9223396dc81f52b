# stalled-counter-applies-twice

**Found by.** An independent test of the fix for [exiting-job-fails-equal-writes](exiting-job-fails-equal-writes.md), which caused it.

**How it showed.** ioredis resent 40 or 100 equal `INCR`s after a stall. The counter ended 1 or 2 too high in about a quarter of the games.

**Cause.** ioredis writes each command by itself. The gateway refused the first 32 so quickly that none had another behind it, so the connection did not
seem to pipeline, and the 33rd ran.

**Fix.** A connection that opened after the first one's close, and has had a write refused as a resend, may claim the rest too.

**Cost.** So may an innocent one that opens in those 5 s and meets one of the first 32.

**Test.** `tests/repros/stalled-counter-applies-twice.py`.
