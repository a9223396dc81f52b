# paused-gateway-repeats-a-large-write

**Found by.** An independent test of the gateway's fixes.

**How it showed.** An `APPEND` of 300 KB that was sent to a paused gateway, and sent again after a timeout, applied twice in 4 of 4 runs.

**Cause.** The close waits behind the bytes that did not fit the socket, and arrives with them. So the client looks like one that left at once, whose
write is run and not remembered.

**Fix.** None yet. It was found too late to try one.

**Cost.** None.

**Test.** `tests/repros/paused-gateway-repeats-a-large-write.py`, which is expected to fail.
