# `second-claim-passes-for-a-repeat`

**Found by** an independent test of the gateway.

**How it showed.** Two callers shared a connection. A power cut undid one's `GETDEL` of a coupon, the other's `GETDEL` got it too, and `WAITAOF` confirmed both.

**Cause.** The second passed for the repeat of the first, because it leaves the same state. But its reply, too, depends on the old value.

**Fix.** A write that claims a key is treated like [one that adds up](repeats-after-a-loss-apply-without-end.md).

**Cost.** After a loss, its repeat needs `ONCE` or a new connection.

**What remains.** A plain `DEL` still repeats any other, although a program could take its count for a claim. Otherwise no connection that had deleted a key could go on after a loss.

**Tests.** `GatewayOnCluster.AppliesNoRepeatThatItCannotConfirm`, and the script.
