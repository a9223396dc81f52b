# `restart-storms-clients`

**Found by** an independent test of the gateway.

**How it showed.** Three orderly restarts of a gateway gave 21 ioredis clients 177,040 errors.

**Cause.** A stopping gateway refused commands until its client paused. A client that is refused in 50 µs and tries again never pauses.

**Fix.** It goes on serving. After half its timeout, it holds the latest command until another follows or the client has paused for 10 ms. So a client that waits for its replies must pause, and its connection ends between two pipelines. A connection inside `WATCH` or `MULTI` is not ended at a pause, because ioredis would send the rest without the watch. Closing at once would bring back `restart-applies-twice`.

**Cost.** A client that never pauses holds the stop up for the timeout, and one with a backlog for twice that.

**Tests.** The script, and `Stopping.ServesABusyClientUntilItEndsTheConnectionBetweenTwoPipelines`.
