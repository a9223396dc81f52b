# exiting-job-fails-equal-writes

**Found by.** An independent test of the fix for [stalled-client-applies-twice](stalled-client-applies-twice.md), which caused it. No release had it.

**How it showed.** An ioredis job sent 3,000 equal `INCR`s without reading, and exited. For 5 s every such `INCR` of another client got `UNKNOWN`.

**Cause.** The job looks just like a client that has stalled, and each of its unread writes could be claimed by anyone.

**Fix.** Anyone can claim 32 equal ones. The rest are kept for a connection that is under 5 s old and pipelines its writes, as a resend by ioredis does, or
[has opened since and had one refused](stalled-counter-applies-twice.md).

**Cost.** An innocent connection of that kind still has up to one write refused for each unread reply. A stalled client that repeats more than 32 equal
writes on an older connection can apply the rest twice, as it did in 0.3.0.

**Test.** `tests/repros/exiting-job-fails-equal-writes.py`, and the case `equal` of `stalled-client-applies-twice.py`.
