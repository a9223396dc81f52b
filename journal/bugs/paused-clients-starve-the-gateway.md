# paused-clients-starve-the-gateway

**Found by.** An independent test of the fix for [stalled-client-applies-twice](stalled-client-applies-twice.md), which caused it. No release had it.

**How it showed.** 5,000 silent connections with one reply unread each kept two threads busy, and another client's `INCR` took 350 ms.

**Cause.** The gateway asked each stalled client's socket every 25 ms, without end.

**Fix.** While nothing happens on a connection, the pause between two looks doubles, up to 10 s. A withheld reply is followed every 25 ms, and not every 2 ms.

**Cost.** A client that stalls, reads, and resets before the next look has its last writes remembered, and that look now comes later. A pipeline that is
built for over 100 ms before it is read can wait 25 ms for its last reply.

**Test.** `Uptake.AFrozenClientIsLookedAtEverMoreRarely` and `tests/repros/paused-clients-starve-the-gateway.py`.
