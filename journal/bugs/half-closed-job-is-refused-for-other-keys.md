# A half-closed job is refused for other keys

**Found by** an independent test. It is open.

**How it showed.** A waiting job was told that its key had been written after 262,144 writes of others. It came with [the rule for closed connections](../closed-connections.md).

**Cause,** from reading. The table forgets its oldest entries, and a writer must then assume that its key was among them.

**Test.** The script, which is expected to fail.
