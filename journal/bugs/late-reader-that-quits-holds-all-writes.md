# late-reader-that-quits-holds-all-writes

**Found by.** A review of the fix for [stalled-client-that-shuts-down-applies-twice](stalled-client-that-shuts-down-applies-twice.md). No release had this bug.

**How it showed.** Local jobs sent a write and `QUIT`, read late and closed in order. With 50 of them a second, another client's writes were held for 6 to 7 s of 8.

**Cause.** The gateway went on watching such a socket for a reset for 100 ms. Once both sides have ended, epoll reports a hang-up, which made every write wait.

**Fix.** It does not wait for a reset once it has ended its own side.

**Cost.** A stalled client that sends `QUIT` or another command just before its `shutdown` can still apply its resend twice, as on 0.3.0. That was 7 of 60 rounds with `QUIT`, and 2 of 60 with `PING`. The README lists it with
`stalled-asyncio-client-applies-twice`.

**Test.** The script, which fails without the fix.
