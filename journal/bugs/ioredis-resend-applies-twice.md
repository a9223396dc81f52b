# ioredis-resend-applies-twice

This also covers `rival-takes-the-resend-guard`.

**Found by.** An independent test of the clients.

**How it showed.** ioredis sent `SET` and `INCRBY 100`, had the first answered, timed out, and sent only the second again. That gave 200. So did redis-py's resend of two writes,
if another client had sent the first of them meanwhile.

**Cause.** The gateway recognised a resend only by the first write of the abandoned pipeline, and gave the whole list to the first connection that matched it.

**Fix.** Each remembered write can be claimed once, by any connection. Those that the client may have had no reply to can be claimed at once, and the earlier ones each after the one before.
If another client claims a write, it gets `UNKNOWN` and the resend runs in its place, so the write is applied no more often than it was meant. That holds only for equal writes, so one that
must not be repeated is now hashed whole. A resend that is given up in turn leaves what it has claimed remembered again. A connection that is never idle no longer stops recording after a million writes, and its long trail is cut before another is dropped.

**Cost.** After a timeout, more innocent writes can get `UNKNOWN`, though never more than the client had begun. An `APPEND` hashes its value.

**Test.** `Resending.*`, `AbandonedTrails.*`, and the two scripts of these names in `tests/repros`.
