# hiccup-freezes-a-steady-client

This also covers `slow-upload-blocks-a-shared-counter` and `lone-incr-before-an-upload-blocks-others`.

**Found by.** An independent test of the fixes. The fix of `long-pipeline-resent-in-a-stall` caused them, and no release had them.

**How it showed.** After a pause of 0.2 s, a connection that sent 2 KB every 5 ms stood still for 2 s and then got `UNAVAILABLE`. And while one client uploaded a value slowly behind an `INCR`,
every other client's equal `INCR` did the same.

**Cause.** A client was seen only when it fell silent or acknowledged a reply. These clients never fell silent, and no reply was due to them.

**Fix.** A write whose client is in doubt begins once the gateway has read on for 100 ms, or for 400 ms if it must not be repeated, because a hidden close has come by then. A write that has been
answered comes again only with its whole pipeline. So it holds up only a connection whose next 256 bytes are the same too.

**What failed.** At first only the bytes that had come with the write were compared, which told nothing if it came in a packet of its own.

**Cost.** On a link that takes over 400 ms for what a closed socket still holds, a write that arrived during a stall of the gateway can begin after its resend. A lone equal `INCR` waits 100 ms during such an upload,
to see whether more follows it.

**Test.** `GatewayOnCluster.ServesAClientThatNeverPausesAfterAPauseOfItsOwn`, `OpenTrails.*`, and the three scripts of these names in `tests/repros`.
