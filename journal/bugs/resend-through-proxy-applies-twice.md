# resend-through-proxy-applies-twice

This also covers `proxy-makes-gateway-forget-a-write`.

**Found by.** An independent test of the fixes. The fix of `closed-connection-writes-on` caused both.

**How it showed.** Behind a TCP proxy, a client timed out after 0.5 s, closed, and sent its commands again. Up to 19 of 20 `INCRBY`s were applied twice, and a
lone one in 8 of 8 attempts.

**Cause.** The gateway took an acknowledged reply as proof that the client had closed only its sending side. It then ran the rest of the pipeline, and forgot
the writes that had begun. But a proxy's kernel acknowledges for a client that has gone.

**Fix.** A client whose input ends after it has waited 100 ms counts as timed out, whatever is acknowledged later. The rest of its commands are refused, and
its writes stay remembered. Serving it until a resend shows was considered, and is unsafe: a resend cannot be recognised before its first write.

**Cost.** A client that closes only its sending side that late, with commands still waiting, gets `UNAVAILABLE` for them. The next client to send the same
writes within 5 s gets `UNKNOWN`.

**Test.** `Closing.AClientThatClosesItsSideAfterWaitingHasTheRestRefusedAndItsWritesRemembered`, and the two scripts of these names in `tests/repros`.
