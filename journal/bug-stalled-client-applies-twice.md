# stalled-client-applies-twice

**Found by.** A check of the argument in [reply-lost-on-the-way](bug-reply-lost-on-the-way.md). It is open.

**How it showed.** The event loop of an ioredis client was blocked for longer than its `socketTimeout`. Its timer fired before it read the reply,
which had come at once, so it closed and sent its `INCRBY` again. That gave 200.

**Cause.** The gateway remembers a client's writes only if a reply was late.

**Fix.** None was written. The gateway sees replies that lie unread for a while, and then a reset. It sees the same of a Jedis pipeline, which reads
everything in its last instant and always closes with a reset. Remembering both would bring back
[reset-close-refuses-the-next-job](bug-reset-close-refuses-the-next-job.md). A narrower rule could cover a client on the gateway's machine that is
also silent during its stall, by asking its socket every 25 ms. It would miss one that goes on sending, or is on another machine.

**Cost.** None.

**Test.** `tests/repros/stalled-client-applies-twice.py`, which is expected to fail.
