# paused-gateway-repeats-a-large-write

**Found by.** An independent test of the gateway's fixes.

**How it showed.** An `APPEND` of 300 KB that was sent to a paused gateway, and sent again after a timeout, applied twice in 4 of 4 runs.

**Cause.** The close waits behind the bytes that did not fit the socket, and arrives with them. So the client looks like one that left at once, whose
write is run and not remembered.

**Fix.** When 16 KiB or more have lain unread for 100 ms, with no reply leaving, the client is in doubt. No write of its connection begins until it has been
[seen again](long-pipeline-resent-in-a-stall.md), and a close that comes first counts as a timeout. With no reply to try the client with, the gateway [reads on for a while](hiccup-freezes-a-steady-client.md). If it can read no further, a write that is safe to repeat runs and provides one, and any other is refused.

**What failed.** The kernel's age of the last bytes was the first measure of how long they had lain. But a sender fills the rest of a window 200 ms later, so some pauses went unseen.
Each thread now also wakes every 20 ms, and knows from that for how long it was held up.

**Cost.** Such a connection loses 100 to 500 ms after each stall. A pipeline that starts with an `INCR`, is longer than the gateway reads ahead, and arrives during a stall of the
gateway itself gets `UNAVAILABLE`. So may a client that closes only its sending side 100 ms into such a stall.

**Test.** `GatewayOnCluster.AppliesOnceALargeWriteThatWasSentAgainWhileTheGatewayWasPaused` and `tests/repros/paused-gateway-repeats-a-large-write.py`.
