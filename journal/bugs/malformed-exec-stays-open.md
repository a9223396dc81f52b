# `malformed-exec-stays-open`

**Found by** Valkey's tests.

**How it showed.** After an `EXEC` with arguments, later commands were still queued.

**Cause.** Only a refused `EXEC` without arguments ended the transaction.

**Fix.** Any refused `EXEC` does, as on Redis.

**Cost.** None.

**Tests.** `Commands.AMalformedExecEndsItsTransaction`.
