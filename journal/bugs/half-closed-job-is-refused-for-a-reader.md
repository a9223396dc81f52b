# A half-closed job is refused for a reader

**Found by** an independent test. It is open.

**How it showed.** Of 100 writes, 27 and 54 were refused. It came with [the rule for closed connections](../closed-connections.md).

**Cause,** from reading. A write enters the keys that it only reads too. Leaving those out would let a closed connection's `SADD` land after its client's later `SUNIONSTORE`.

**Test.** The script, which is expected to fail.
