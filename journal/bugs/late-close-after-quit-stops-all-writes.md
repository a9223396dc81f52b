# `late-close-after-quit-stops-all-writes`

**Found by** an independent test of the fix of [unseen-close-undoes-a-later-write](unseen-close-undoes-a-later-write.md), which caused it.

**How it showed.** A client sent `QUIT`, and closed its socket a second later. Every write then got `UNAVAILABLE` until the gateway was restarted.

**Cause.** Another connection's write had found the close in the kernel, and the gateway ended the connection before it had read that. All later writes waited for it to do so.

**Fix.** A connection that ends in any way takes its close off the list. That costs nothing.

**Tests.** `Turns.NoWriteWaitsForTheCloseOfAConnectionThatHasEnded`, and the script.

**Later.** Under [the rule for closed connections](../closed-connections.md) no write waits for a close, so that unit test has gone with its class.
