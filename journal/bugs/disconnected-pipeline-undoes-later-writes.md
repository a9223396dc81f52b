# The rest of a closed pipeline undid later writes

**Found by** an independent test, as `disconnected-pipeline-undoes-later-writes` and `disconnected-once-undoes-a-later-write`.

**How it showed.** A client ended its sending amid a pipeline, as ioredis's `disconnect()` does, and stored a purchase over a new connection. A command further down the old pipeline then overwrote that.

**Cause.** Such a client looks like a job that still reads its replies, so its pipeline ran on. Only the keys of its next command were held. The guard refused the rest if the client had timed out, but not behind `ONCE` or `CLIENT NO-RESEND ON`.

**Fix.** Under [the rule for closed connections](../closed-connections.md) the pipeline ends at the first key that another connection has written since.

**Tests.** `HalfClosed.*`, `EveryInterleaving.*`, and the two scripts.
