# `repeats-after-a-loss-apply-without-end`

**Found by** an independent test of the fix of [watched-repeat-applies-without-end](watched-repeat-applies-without-end.md). The last two cases below come from reading.

**How it showed.** A caller repeated a payment until `WAITAOF` confirmed it. After a loss it never did, and each repeat was applied:

- The payment was an `EVAL`, and its repeat an `EVALSHA`.
- The connection had over 1,024 unsynced writes, and had forgotten them.
- The payment was a `SET` with `IFEQ`, whose words depend on the value that was read.
- It came after the loss, on a connection where another caller's lost write had not been repeated.

**Cause.** The gateway refused only the very words of a listed write from before the loss. But a caller repeats whatever a failed `WAITAOF` has followed, in any words.

**Fix.** A connection notes the keys of its writes that accumulate in a Bloom filter, which forgets none. Once a `WAITAOF` has failed behind one, all such writes of that key are refused, until one succeeds.

**Rejected.** Refusing them on every key would stop the counters and locks of a shared connection that are not archived.

**Cost.** 16 KiB for a connection with such a write unsynced. With 5,000 such keys, one other key in a hundred is refused too.

**What remains.** A plain `SET` is always taken for a repeat that does no harm, although its client may have computed the value from a `GET`.

**Tests.** `GatewayOnCluster.AppliesNoRepeatThatItCannotConfirm`, whose four cases all failed before the fix.
