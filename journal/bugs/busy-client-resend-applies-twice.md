# busy-client-resend-applies-twice

**Found by.** An independent test of the clients.

**How it showed.** ioredis waited 500 ms for an `INCRBY 100`, sent a `GET` every 20 ms meanwhile, timed out and sent all again. That gave 200.

**Cause.** The gateway measured a client's wait from its last bytes.

**Fix.** The wait counts from the last moment at which no command was unanswered, or from the last reply if that is later. A client that closes 100 ms after its pipeline began, with replies still flowing, is served on, and its
writes are remembered unless a later reply shows that it had closed only its sending side.

**Cost.** A client that goes on sending while it waits 100 ms for a reply, and then closes only its sending side, has the rest refused.

**Test.** `Closing.AClientThatWasStillSendingWhenItTimedOutHasItsWritesRemembered` and `tests/repros/busy-client-resend-applies-twice.py`.
