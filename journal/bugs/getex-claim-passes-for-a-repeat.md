# `getex-claim-passes-for-a-repeat`

**Found by** an independent test of the gateway.

**How it showed.** Two callers shared a connection, and each redeemed a coupon with `GETEX key PXAT 1`. A power cut undid the first, the second got the coupon too, and `WAITAOF` confirmed both.

**Cause.** With a past expiry `GETEX` acts as `GETDEL`, but it was missing from [the claims](second-claim-passes-for-a-repeat.md).

**Fix.** Every `GETEX` is a claim, as an `EXEC` of `GET` and `EXPIRE` already was. A very short life takes the key as well as a past time does.

**Cost.** After a loss, its repeat needs `ONCE` or a new connection, even if it only prolongs a key's life.

**Tests.** `GatewayOnCluster.AppliesNoRepeatThatItCannotConfirm`, and the script.
