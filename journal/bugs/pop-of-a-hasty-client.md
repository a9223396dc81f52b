# pop-of-a-hasty-client

**Found by.** A review of the fix of [pop-for-a-client-that-has-left](pop-for-a-client-that-has-left.md).

**How it showed.** A client sent `BLPOP` and closed at once. While the try was stalled in the store, an element was pushed through another gateway, and the try took it. `BLMOVE` and `BZPOPMIN` did the same.

**Cause.** The try went by the guard's guess of whether its client had timed out, and the guard takes one that closes within 100 ms to await its replies.

**Fix.** A try that would take something asks the kernel, after it has read its keys, and takes nothing if the client has closed. No clock is left in the rule, and the waiter's own look at the socket is gone.

| option | why not |
|---|---|
| Allow a try for 100 ms after the close | It only narrows the window, and its test would rest on time. |
| Send the reply's first byte, and see whether it draws a reset | A proxy acknowledges for a client that has gone, and the byte is not known before the outcome. |
| Answer as if the timeout had passed, as the earlier fix did | A client that still reads is told that a full queue is empty. It now gets an error. |

**Cost.** Unlike on Redis, a client that ends its sending right after a blocking pop gets no element. Release 0.4.0 had no blocking pops. Each pop that takes something makes four more system calls, which was not timed.

**What is left.** An element that was read while the client was there is still lost if it leaves before the reply, as on Redis. A close that has not reached the gateway's machine cannot be seen.

**Tests.** `StalledPops.TakeNothingOnceTheirClientHasLeft` and `HalfClosedClients.AreNeverToldThatAFullQueueIsEmptyAndMayPopWithoutBlocking`. Both failed before the fix.
