# A half-closed producer cannot feed a queue

**Found by** an independent test. It is open.

**How it showed.** About 390 of 500 pushes were refused. It came with [the rule for closed connections](../closed-connections.md).

**Cause,** from reading. Its own first push wakes a blocking pop, which is a later write of that key. A job that has ended its sending cannot be told from a client that has left.

**Test.** The script, which is expected to fail.
