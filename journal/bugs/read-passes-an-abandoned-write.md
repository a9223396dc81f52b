# `read-passes-an-abandoned-write` and `two-abandoned-writes-swap`

**Found by** an independent test of the gateway. Both need a gateway with several threads.

**Two writes swapped.** Two writes of one key that were both given up within a few milliseconds landed in reverse order in 16 of 100 tries. The gateway dated each by the kernel's tick, which was the likely cause.
Under [the rule for closed connections](../closed-connections.md) the one that enters second finds its own close and the other's entry, and is refused. The script then found no swap in 100 tries, and `EveryInterleaving.*` has the case.

**A read passes, which is open.** A client closes a connection with a write under way, and reads the key on another. If the first one's thread is busy, the read finds the old value, and the write lands afterwards. A client that takes that for proof that its write was not applied sends it twice.
[What remains](../closed-connections.md#what-remains) says why the rule does not reach reads. Send such a write again with `ONCE`, and do not judge by a read.
