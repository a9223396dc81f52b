# A refused `SUBSCRIBE` left a stock client deaf

**Found by** an independent test, with redis-py and ioredis.

**Cause.** On Redis a `SUBSCRIBE` never fails for a passing reason, so libraries do not repeat one. The gateway answered with an error and kept the connection.

**Fix.** It closes the connection after a `SUBSCRIBE` that failed in the store, or that it shed. Every library subscribes again when it reconnects.

**Tests.** `Subscribers.AreCutOffIfTheyCannotSubscribe`, and the script.
