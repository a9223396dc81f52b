# A refused `SUBSCRIBE` left a stock client deaf

**Found by** an independent test, with redis-py and ioredis.

**Cause.** On Redis a `SUBSCRIBE` never fails for a passing reason, so libraries do not repeat one. The gateway answered with an error and kept the connection.

**Fix.** It closes the connection after a `SUBSCRIBE` that failed in the store, or that it shed. Every library subscribes again when it reconnects.

**What failed.** The first fix sent `LOST` or `OOM` before the close. An independent test found that ioredis then forgets its channels (`ioredis-stays-deaf-after-a-pause`), and that a full cluster so ended subscriptions that worked (`refused-subscribe-ends-the-others`). Now the close comes with no reply, and a connection that has subscriptions gets `OOM` and stays.

**Tests.** `Subscribers.AreCutOffIfTheyCannotSubscribe`, and the three scripts.
