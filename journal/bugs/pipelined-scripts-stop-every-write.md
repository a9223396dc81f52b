# One thread's scripts stopped the writes of all threads

**Found by** an independent test, as `pipelined-scripts-stop-every-write` and `script-over-tls-stops-all-threads`.

**How it showed.** While a read-only user's slow scripts ran, every other connection's writes waited, and were refused at the timeout.

**Cause.** Each write waited until every close had been seen by its own thread, and with TLS any unread input counted as a close. A thread also ran a whole pipeline of scripts without keys before it looked at a socket.

**Fix.** Under [the rule for closed connections](../closed-connections.md) a write looks only at its own socket. A connection whose commands run at once gives its thread back after 10 ms, and so learns that its client has gone.

**What remains.** A script still takes its own thread for up to 1.5 s. Pipelined read-only scripts that name a key run as their values arrive, so several can follow each other within one turn.

**Tests.** `Closing.TheRestOfAPipelineOfScriptsEndsWithItsClient`, `UnseenClose.AThreadThatHasYetToReadAWriteHoldsNobodyUpAndThenRefusesIt`, `TlsClose.UnreadInputHoldsNoWriteAndGetsNoneRefused`, and the two scripts.
