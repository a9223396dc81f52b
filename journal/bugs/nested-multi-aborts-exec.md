# `nested-multi-aborts-exec`

**Found by** an independent test of the gateway.

**How it showed.** A `MULTI` or a `WATCH` inside `MULTI` made the `EXEC` abort. Redis 7.0 and 7.2 run it.

**Cause.** Every refusal inside a transaction spoiled it.

**Fix.** These two answer their error and change nothing.

**Cost.** None.

**Tests.** The script, and `Commands.AMultiOrAWatchInsideATransactionLeavesItAsItIs`.
